# 313: acknowledged data can rest on one disk

State: open.

**Found by** the journal (looking-after.md, ledger.md).

| How it shows | Cause |
|---|---|
| A wiped broker votes and is ready before it has the files, so a second wipe can lose them. | Its member waits for the ledger alone. `brokers --wait` does wait for the files. |
| With two brokers, the second has no ledger. | It stays in SQLite until there are three, since two members would stop when either did. |
| One damaged frame in a lone broker's SQLite log drops every later commit. The pool halts and says so. | The log's checksums are chained, and both copies of a record are in that one log. |

**No fix was tried.** The first needs the vault's level as a condition of promotion, at the cost of hours without a spare. The others need a second log.

**Tests.** Three expected failures in `tests/server/test_ledger_open_bugs.py`.
