# 1061: files that a set-aside ledger needs were collected

State: fixed.

**Found by** reading the code. Tests then showed three faults.

**Cause.**
- Only its cold files were kept, and not the uploads that it shares with the running ledger.
- One that could not be verified, even for a moment, kept nothing.
- A folder named `set-aside-*` ended every round of collection, and raised an error when the member began to vote.

**Fix.** `vault/set_aside.py` keeps the ledger's cold files and uploads. It reads the cold files for that, as the records of uploads may be in them. While the ledger or one of those cannot be read, every cold file and upload stays. Folders are passed over.

**Left as it is.** The output and results of a job that both ledgers have follow the running ledger, and go when its user removes it there.

**Cost.** Those uploads stay on that broker until the file is deleted. The ledger is read whole once for each start, in place of once a round without its cold files.

**Test.** The last three of `tests/vault/test_vault_ledger_files.py`, and the last of `tests/server/test_unreadable_salvage.py`.
