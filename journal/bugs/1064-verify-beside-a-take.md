# 1064: `backup verify` beside a `take` called a sound backup damaged

State: fixed.

**Found by** reading the code. A test then ran a `take` after `verify` had read the ledger.

**Cause.** A `take` commits, and then deletes the files of removed jobs, which the earlier ledger names.

**Fix.** A reader that finds something missing reads the ledger again. If that has been replaced, `verify` starts over, and `restore` says so. A lock was rejected: a long `verify` would then fail the nightly `take`.

**Cost.** One more read of the ledger after a failure.

**Test.** The last of `tests/server/test_backup_losses.py`.
