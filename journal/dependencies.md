# What etcd, SQLite, aiohttp and bubblewrap really promise

## The problem

The fault simulation imitates the ledger and the network, so it shares whatever we misunderstood about them. The real drills
meet only the faults that we thought of. So the code was read against each library's source and its known bugs, and every
warning in the product was read as a possible fault. [virtual-machines](virtual-machines.md) has QEMU.

## A confirmation that asked nobody

Before it answers a read, the leader confirms its term (rule 9). That was a transaction with one comparison and no operations,
which we took for a linearizable read. etcd calls a transaction serializable if all its operations are, and that holds of none.
It then answers from the member's own copy. A leader that was cut off with its member went on answering from old state until
its next beat timed out, after 3 s, and the others may take over after 1.5 s. Writes were never at risk.

A test that stops one member of two, and asks the other to confirm, failed at once.

| Option | Cost | Verdict |
|---|---|---|
| Add a read to the transaction | A round trip, with no sync | etcd's linearizable reads can themselves be stale after a pause (etcd-io/etcd#20418, fixed in 2026), and pauses are a fault that we promise to bear |
| Confirm with the guarded write that the beat already makes | One etcd write for each group of reads that no other write carries | Chosen. It is also one method fewer. |

## Other mismatches

| Library | We assumed | In fact | Now |
|---|---|---|---|
| SQLite | Its file is as private as those that `write_file` makes | It is 0644, so any local user could read every job's command and variables | A broker closes `data/` at each start |
| SQLite | Every failure is an `OperationalError` | A damaged file is a `DatabaseError`, which came out as a traceback | A message with the remedy |
| etcd | It ignores a setting that is given under its old and its new name | By its reviews of the renaming, 3.6 refuses the pair | The version chooses the name. 3.6 has not been run. |
| etcd | It starts wherever it was built for | 3.4 needs a variable on arm64, and we pass it no environment | It is set. arm64 has not been run. |
| aiohttp | A body has a deadline | It has none, so a follower waited for ever for one that it was to pass on | The leader's 30 s |
| msgspec | 0.19 will do | It gives a decoded `memoryview` the wrong length, so no manifest parsed. In 0.20 its errors are no `ValueError`, so a bad message from a peer was not refused but raised. | 0.21 |

The last was found by installing the lowest version of each dependency, and running some 800 of the tests. prometheus-client
0.23.0 has been withdrawn. The other minimums held.

## Read, and found sound

| Matter | Why it holds |
|---|---|
| etcd's limits on a transaction | A write is cut near 1,400 keys or 2 MiB, and the member takes 100,000 and 10 MiB. No key is in it twice. |
| Errors with an unknown outcome | All are unknown. A repeat finds its own mark, and otherwise the term ends. |
| Compaction | A term reads each page at the latest revision. A backup reads at one, and says so if that has gone. |
| The quota's alarm | The member that leads compacts, defragments and clears it. |
| Leases | None is used. |
| SQLite's syncs and locks | WAL with `synchronous = FULL`, and one writer. A backup's reader blocks nothing. A full disk rolls the whole write back, which is now tested. |
| aiohttp repeats a PUT or GET on a dead connection | Every request may be repeated, and bodies are rewound. |
| It does not cancel a handler whose client has left | So nothing is left half done, and polls end at their own deadline. |
| Its read timeout does not cover sending, or a websocket | `exchange`, the channels and the pipes each have their own. |
| It keeps an idle or silent connection for an hour | That costs a descriptor, and the doorway waits when they run out. |

A host's frame may be 8 MiB, which holds receipts for about 150 GB of output between two saves. That is beyond the default
quota, and 25 times the default disk. A job that is allowed more, and prints it, would keep its host from reporting.

## bubblewrap

Every option that we pass was read against the manual of 0.12 and bubblewrap's open issues. No other version has been run, nor has AppArmor.

| We assumed | In fact | Now |
|---|---|---|
| `--cap-add` lets an ordinary user's agent measure a folder that a job has locked | Ubuntu's profile, which we tell owners to install, denies bubblewrap's children every capability. The folder counted as empty, so `disk` did not hold. | The running job is held, and told why. It was tried by withholding the capability. |
| `--ro-bind / /` always works | One mount that cannot be remounted, such as a slow automount, fails it. The whole job then counted as empty. | Only the system's software and the job's folders are bound, and a failure is as above. |
| Any packaged version will do | `--disable-userns` needs 0.8, and Ubuntu 22.04 has 0.6. It also rules out a setuid bubblewrap. | The agent's trial refuses such a host, and names both. |

| Read, and found sound | Why it holds |
|---|---|
| `--die-with-parent` fires when the parent *thread* ends (containers/bubblewrap#692) | A job's is started by the event loop's thread. The measuring one's thread waits for it. |
| It misses a parent that dies before it is armed (#633) | The init starts the job only on the agent's word, which comes later. |
| It kills no grandchildren without a pid namespace (#529) | There is one, and with `--as-pid-1` our init is its process 1. |
| Its exit status is 128 + n for a signal, and 1 for its own failure | Neither is believed: the init reports how the job ended. |
| Without `--new-session` a job could type into a terminal | The agent has already left the terminal for it. |
| `--unshare-all` only tries for a user namespace | `--unshare-user` is given too. It only tries for a cgroup namespace as well, but `/sys` is not mounted. |
| Started by root it keeps its capabilities, whatever the manual says (#287) | Root is dropped first, and so are they. |
| `--remount-ro` covers one mount point | That is what leaves `/work`, `/tmp` and `/dev/shm` writable. |

## Debian 12's Python

The tests ran on Python 3.11.7. Run on a bare Debian 12, which has 3.11.2, one fault test failed because a broker had exited. That
version wraps whatever an `except*` block raises in a new group, so the error that should have restarted the etcd member passed the
plain `except` that waited for it. The group is now caught where it is handled, and not raised again. Only a run on 3.11.2 shows
such a fault.

## Caveats

| Caveat | Verdict |
|---|---|
| A controller kept its stamp only in memory | A fault. No host hears of a queued job, so after a power cut an old disk lost acknowledged jobs in silence, and gave their ids again. It is now stored once a second. |
| A server whose `listen` was edited | A fault. A controller now gives its new address when it connects. A broker said that it was ready, and could lead where no controller dialled: it now says what is wrong, and leaves the lead to the others. Refusing to start would have kept a lone broker from joining again at its new address. |
| An accented input is missing under an ASCII locale | A fault, though only with Python's UTF-8 mode off. A host could not match such a result either. A job's names are now UTF-8 everywhere. |
| A surplus copy can fill a job's only suitable host | Left. It delays that job until the copy's own job saves again or is over, as a needed copy does, and a test shows it. To drop it sooner the ledger would have to bar that host from vouching, and it may yet be the last copy (rule 8). |
| An unreadable etcd disk counts as empty | Left. It is deleted only once another disk has founded a generation, and two such disks stop a cold start. |
| A cold start waits for every broker; a wiped vault takes writes while it catches up | Left. The first costs only time, and the second serves nothing that it has not verified. |
| `--always`, `--overwrite`, `--yes`, `recover`, `--without`, importing the authority into a browser | Left. None is a default, and each says what it gives up. |
| Warnings that a file cannot be written, folded or removed, or that a time zone is unknown | Left. Each costs space or time, and none changes what is saved. |

## Things written more than once

Four hand-made LRU caches became `model/lru.py`, of 30 lines. These stay apart, because they differ in what they promise:

| | Why |
|---|---|
| Hedged requests to vaults, and to etcd | One tries a finite list, waits for stragglers and merges their refusals. The other repeats until its patience ends, discounts its own pauses, and runs its first attempt inline because it is on every commit. |
| Directory walkers | `checkpoint/tree.py` reaches any depth and mode of a tree that is held still. `host/runtime/folders.py` tolerates one that a job is changing, and must change no mode. `files/tree.py` enforces a bundle's limits, in a package below both. |
