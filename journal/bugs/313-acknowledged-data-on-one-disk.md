# 313: acknowledged data could rest on one disk

State: fixed, except for files while only one broker runs. What is left is a [known issue](../../README.md#known-issues).

**Found by** the journal (looking-after.md, ledger.md). It had three parts.

## A wiped broker voted before it had the files

**Cause.** Its member waited for the ledger alone, so it was `ready` while a second wipe could still lose files.

**Fix.** Each broker reports the runs of the vaults that it has filled. A broker joins an open ledger, and is ready, only when every other that answers and has a working disk has filled
its present run. A generation that is not open yet does not wait, as it needs two voters before it has a leader. Nor does a broker whose own vault is full: it votes, and is not ready.

**Cost.** A restarted broker votes one comparison of the vaults later, and a wiped one only when it has everything, which on a thin link can be hours. The pool needs both others meanwhile.

## With two brokers, the second had no ledger

**Fix** (`broker/mirror/`). The first sends each write to the second, which keeps it in SQLite, and waits for its answer. Vault writes wait for its copy too. A first broker whose disk is empty or old takes
the ledger back, and treats it as any start from disk. If its machine is gone, `recover --without` on the second founds etcd from the mirror.

A mirror that stops answering is left behind, the leader warns, and the second is not ready until it is level. If the first disk is lost in that state, that is two faults, and stamps halt the pool as before.
A step names the checksums that it may follow, so a late or repeated one does nothing. A ledger that lacks the mirror's last write never overwrites it.

**Rejected.** etcd from two brokers on. It is one constant, but the pool would stop whenever either broker did, which released pools do not.

**Cost.** A round trip and the second's syncs in each commit, and uploads at the pace of the link between the two.

## One damaged frame in a lone broker's log dropped every later commit

**Cause.** The log's checksums are chained, and both copies of a record were in that one log.

**Tried, and dropped:** a checkpoint of the log after every commit, before the answer. On a bare database a flipped bit in any frame then lost nothing,
at about 2 ms a commit for 0.7 (a rough timing on a busy machine). But a reader, such as a scrub or a backup, holds checkpoints back, and commits
made meanwhile were lost as before. Just after the reader it was worse: SQLite replayed the sound start of the log over a newer file, which left it malformed
for 39 frames of 73. A redo log of our own would have needed a snapshot too, for that reason.

**Fix.** The spare copy is now a database of its own, with its own log. At a start the sound copy with the later write wins. A crash between the two commits is not called damage, unless the lagging file lacks a write that was acknowledged.

**Cost.** Two syncs a commit, not one.

**Measured,** with 315's round trip, in two runs on a busy machine. The median of 400 submissions in a row went from 1.3 and 1.5 ms to 1.8 and 4.7 with one broker, and from 1.3 and 2.6 ms to 7.1 and 9.0 with two.
A pool of two under load took 34 kills, pauses and wipes of either broker, each once both were ready, and kept all 11,623 jobs.

**Tests.** `tests/server/test_two_disks.py`, and the two about logs in `tests/server/test_damaged_and_copied_folders.py`.

A lone broker still has one copy of each file. The expected failure is in `tests/vault/test_vault_damage.py`.

## Attempt

Built, run and dropped: a twin of each large blob on the same disk. It mended the flipped bit, but doubles the vault, broke the sharing of parts, and is lost with its disk. A second broker does both jobs, and rot is reported.

Refusing writes while the second of two is away would end that case, but a second broker would then only make the pool stop more often. `tidepool brokers` warns meanwhile.
