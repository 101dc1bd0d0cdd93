# Looking after a pool

## Certificates that expire
At first they never did, so that no clock could lock a node out ([identity.md](identity.md)). But then a revoked desktop's
certificate is good for ever wherever only the signature is checked. They now last a year. They are still valid from 1970,
and are renewed with nine months left, so a summer's closure or a clock that is a month off changes nothing.

| How a node asks | Outcome |
|---|---|
| Over its mutual TLS connection | An expired certificate ends the handshake, so a host that was off too long would need a visit. |
| With its join token | The token is usually revoked by then, and would have to be kept on every desktop. |
| As a visitor, signing with its key | It would load `cryptography` into every idle agent, to prove what does not matter: |
| **As a visitor, showing its old certificate** | Chosen. The answer is for the same key, so it is of no use to anyone else. |

The key never changes. Changing it needs a ledger write and two files replaced as one, and a thief of the old key could do it
first. The date is a line of text above the PEM block: it is replaced with the certificate in one write, and a certificate
without the line is an old one that is due. Brokers sign their own, because three expired brokers could not elect a leader to ask.

## Backup
| Option | Outcome |
|---|---|
| Copy `data/`, or etcd's snapshot | Two formats, and one broker's vault may lack what a majority has. |
| Have the leader pin the vault and stream it | A new kind of pin in rule 14, and no backup before the upgrade that brings it. |
| **Read the ledger at one moment, then fetch what it refers to** | Chosen. It works against brokers that know nothing of backups. |

The backup's folder acts as one more empty replica, so the vault's own verified read does the copying, and with no peers
it does the verifying. A job that is removed meanwhile leaves a hole. Then the ledger is read again, and a hole that is
still referred to is a real loss and fails the backup.

## Restore
Waiting for a stamp to halt the restored broker is not enough, because it would issue old ids until a controller came.
So the restore runs the recovery itself. Writing it showed two more ways to be wrong:

- *The same backup twice gives the same era,* and so the same "new" ids. The backup's folder now notes the era that was used.
  An era from the clock would cover other backups too, but would put safety on a clock. Stamps cover those, but seconds late, and
  a user could by then hold one id for two jobs. So each restore also skips a random number of ids, below half a billion. Two
  restores that issue a thousand ids each then overlap about once in 250,000 times. A random era would do as well, but would
  make ids several digits longer.
- *A cold start prefers the furthest disk,* which is a surviving old broker's and not the restored one. Restoring all three
  would also wait for ever if two machines are gone, since no broker can enrol before the ledger opens. So a restore always
  makes a lone broker, and the others' names go into the pool's keys as retired. The test starts them again by mistake.

A follower of output could join the old history to the new. Each part of output now carries the era, and the client stops.

A recovered pool takes back the nodes that it forgot, so one that had joined and been revoked since the backup came back,
and could not be revoked again until it had. In such a pool `revoke` now bars a name that it does not know.

## A wiped broker's vault
Rule 15 says that it catches up before it answers, and its vault does not wait. We looked for harm in each use:

| Use | Can an empty disk mislead? |
|---|---|
| Counted in a write's majority | No: only for that blob, once synced. A wipe just after is the one fault that a majority allows for. |
| Asked which parts of an upload it has | No: it reads its disk, so it errs towards sending again. |
| Serving a read | No: the name comes from the ledger, and the bytes are verified. |
| Collecting | No: it deletes on the ledger's word, and keeps all of a shelf that it cannot read whole. |
| Saying "not there" | Believed only when every broker says so. **But it went by its own list of brokers.** |

After a start on an old disk that list may lack the only broker that has the blob, until the next survey a quarter of a second
later. Reads now also ask those that the leader named in its answer, and a test holds that. Making the vault wait would have
left no spare broker for the hours that a large one takes to fill. The real risk is a second wipe in those hours, so
`tidepool brokers --wait` waits for the vaults as well as the ledger.

## Hedged questions
A broker asked the others who leads whenever the leader took 0.1 s, and cancelled the losers. A cancelled request closes its
connection. With 2,000 real jobs all three brokers then spent 30 to 47% of their time in handshakes, which made every answer
late. Now a request that has set out is finished, and nobody hedges against a leader that has answered within half a second.

## Usage
Summing jobs' histories would forget removed jobs, and knows nothing of idle hosts. A pass over every host and job takes about
10 ms at 4,000 hosts, too much for each second. So the leader keeps counts as records change, and charges them once a second.
Rows are by month: by day, a year's report would add up 30 times as many on the event loop.

## Earlier upgrades
`python -m drills.upgrade`, with three brokers, on a busy 32-core AMD EPYC VM. Every answer was right. The failure is a traceback that 0.1.0 logs as it stops.

| From | To | Verdict | From a stop until every long job had saved again |
|---|---|---|---|
| 0.2.0 (4dd07d3) | 028c040; 8c26920 | Passed | 4.1 to 6.6 s; 5.0 to 6.6 s |
| 0.1.0 (e820cf2) | 8c26920 | **Failed** | 3.2 to 4.6 s, and once 17.1 s, when an undrained lab stopped as its campus changed controllers |
