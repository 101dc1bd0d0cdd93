# 313: acknowledged data can rest on one disk

State: open.

**Found by** the journal (looking-after.md, ledger.md).

| How it shows | Cause |
|---|---|
| A wiped broker votes and is ready before it has the files, so a second wipe can lose them. | Its member waits for the ledger alone. `brokers --wait` does wait for the files. |
| With two brokers, the second has no ledger. | It stays in SQLite until there are three, since two members would stop when either did. |
| One damaged frame in a lone broker's SQLite log drops every later commit. The pool halts and says so. | The log's checksums are chained, and both copies of a record are in that one log. |

**Tried for the third, and dropped:** a checkpoint of the log after every commit, before the answer. On a bare database a flipped bit in any frame then lost nothing,
at about 2 ms a commit for 0.7 (a rough timing on a busy machine). But a reader, such as a scrub or a backup, holds checkpoints back, and commits
made meanwhile were lost as before. Just after the reader it was worse: SQLite replayed the sound start of the log over a newer file, which left it malformed
for 39 frames of 73. A second log of the pool's own, replayed from the last sound commit, is the fix left to try.

**Not tried.** The first needs the vault's level as a condition of promotion, at the cost of hours without a spare. That must not hold for a generation that is not open
yet, which needs two voters before it has a leader. The second needs that second log too, on the other broker.

**Tests.** Three expected failures in `tests/server/test_ledger_open_bugs.py`.
