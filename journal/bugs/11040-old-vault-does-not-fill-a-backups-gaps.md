# 11040: an old vault did not fill the gaps of a later backup

State: fixed, with [10308](10308-second-restore-leaves-found-files-lost.md).

**Found by** reading, and shown by independent testing of procedures: `logs` lacked 51 of 220 lines that the old folder had.

**Cause.** A restore salvaged a finished job only if its record differed from the backup's. **Fix.** It also salvages each job with a gap.

**Test.** `test_a_vault_that_turns_up_fills_a_later_backups_gaps` in `tests/server/test_repeated_restores.py`.
