# 926: upgrading a lone broker from f0639de reported a damaged ledger

State: fixed.

**Found by** independent testing of upgrades.

**Cause.** That build kept the spare as a table in the one file, which the check of the schema took for damage. The second file, which it never had, also seemed to have lost an acknowledged write.

**Fix.** Such a file is well formed if its two tables agree, and is mended from the sound one if not. The table is dropped once the second file is filled, so a kill in between repeats the step.

**Cost.** None.

**Test.** `test_a_file_that_holds_its_own_spare_is_upgraded_and_is_not_called_damaged` in `tests/server/test_checksum.py`.
