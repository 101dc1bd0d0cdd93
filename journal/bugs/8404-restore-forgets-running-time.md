# 8404: a restore forgot running time, so a job could pass its time limit

State: fixed.

**Found by** independent testing of backups. A job with 40 s, and four instances since the backup, succeeded with 45 s of work.

**Cause.** A save that was given back had only its own instance's time.

**Fix.** It has the total too. Instances after the last save are still not counted, and their work is not kept either.

**Cost.** About 20 bytes in each note of a save.

**Test.** `test_every_instance_since_the_backup_counts_against_the_time_limit` in `tests/broker_core/test_core_after_salvage.py`.
