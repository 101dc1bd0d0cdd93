# Changing the pool's key

**Problem.** Whoever had a plain backup, or a broker's disk, owned the pool for good. The manual's answer was a new pool: 4,000 joins, and every running job lost.

A thief has three things, and to change fewer than all would only look safe.

| Stolen | It gives | After `broker rekey` |
|---|---|---|
| The authority's key | A certificate for any node | A new authority. No node trusts two at once. |
| The pool's secret | The first admin token and each later one that a restore makes, etcd's authority, and the signatures on stamps, receipts, saves and revocations | A new secret. The old one vouches only for what is older than the change. |
| One broker's key | With a used token, a repeat of its join, whose answer has the pool's keys | Every broker has a new one, and the ledger forgets the old. |

## The contract

| Option | Verdict |
|---|---|
| Trust two authorities for a while, and change the brokers one by one | The new keys would travel over connections that the thief can answer or join. It takes three rounds of restarts, with etcd's own, and never ends while a host is off. |
| Keep the secret for signatures, and change only what lets people in | A client's stamp is heard before its token is. Anyone with the backup could halt the pool for ever, with no account. |
| Restore a fresh backup under new keys | It has one broker afterwards, ids jump, and running jobs go back to their saves. |
| **Stop the brokers, carry the keys between them by hand, and start them** | Chosen. Jobs outlast an outage of the brokers already, a cold start founds etcd anew anyhow, and there is no moment with two keys. |

Only the first broker by name may make keys. Otherwise one slip would make two sets, and nodes that had followed one could never reach the other.

Every token ends, though the backup has only their hashes. A client file or a join token names the old authority, so it would show its secret to the thief.
The ledger notes which key its tokens belong to, and every core compares that with its own. So an old disk or an old backup is purged again, a purge that was cut short is finished, and no revocation needs logging.

## How the other nodes follow

Each authority signs the next. A node that fails to verify a server fetches that chain from a broker's address, and follows it from the authority that it has. It then asks for a certificate, verifying the broker by the new one, and only with that answer does it change anything.
The broker takes the old certificate as a mere claim: the public key must be the one in the ledger. So a node that a recovery took back on its certificate alone must join again.

The thief can sign a chain too. **No design can prevent that:** a lone broker knows nothing that its backup lacks, so only the address or a person can tell the two apart. We considered making a host that was off wait for a new token. It would trust the thief all the while, and following at once is what ends that. A node that the pool has heard since the change trusts nothing else.

| To drop the old authority | Verdict |
|---|---|
| Restart the agent | 4,000 hosts would park their jobs at once, and a job that cannot be saved would start again. |
| Have brokers present a certificate signed by both | A node would go on trusting the old authority until something else told it. |
| **A context that hands its handshakes to a new one, and ends the input of its open connections** | Chosen. OpenSSL cannot forget an authority, and sessions and listeners all hold the context. No job stops. |

A key and its certificates are several files. They are first written as one, which the next start finishes.

## Old signatures

"Nothing records which were really issued" stopped the first attempt. It need not be recorded, only bounded.

| Under a former secret | Counts |
|---|---|
| A client's stamp | Never |
| A node's stamp | Until the ledger is first believed under the new key. Until then it is the only proof of an old disk. |
| A receipt or a save | For a job that was submitted before that moment |
| A revocation | If its number is from before that moment |
| A controller's seal on a line | Never. A trial that began during the outage is lost if its controller restarts too. |

What is left needs an enrolled host as well as the backup, and ends with the jobs of the time. The host that runs a job can falsify it anyway. Any other could offer a false save for one, but only after a restore.
Voiding all receipts, as after a lost disk, would have sent every job with fresh output back to its last save.

## What testing found

On a real local pool of three brokers on two busy cores, the controller had the new key 4 s after the brokers started, and the hosts 1 s later. The jobs kept their instances. With one broker and 24 hosts that each ran a job, all had it in 4.5 s, and no job moved. **No larger pool was tried.** Each host costs the brokers two more handshakes than a restart does.

- We meant to look for a new key only on OpenSSL's error 20, "no issuer". The error was 19, as a server sends its root too. A node now looks after any failure to verify.
- A broker that had been forgotten made the others advise `recover --without`, which would have split the pool. They now say that the keys differ.
- A second tester, with only the manual, broke nothing. But after a long wait for a forgotten broker, the controller came back 13 s after the leader, having backed off to 10 s. It now looks each second, and a host every four.

## Restores

A backup knows its pool by the first secret. A restore takes the latest keys from the old brokers' folders, since the other nodes trust no earlier ones.
