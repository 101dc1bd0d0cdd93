# 10311: a merge unbound a dataset, gave its older version, or dropped it

State: fixed.

**Found by** independent testing of procedures, with a second restore and with a given-up broker that returned.

**Cause.** The merge skipped a dataset whose files were already under that name, whatever its campuses. It let this ledger's row keep the name, even one that the other had replaced. And it skipped a dataset whose upload this ledger had dropped.

**Fix** (`recovery/merged_datasets.py`). A row that the other ledger knew gives way. If both sides put a name, the later has it, and the other is renamed, or lends its campuses if the files are the same.
A recovery now notes the upload numbers that it passes over, which tells the two cases apart. After a restore by 0.6.0, both versions are kept.

A dropped upload comes back under its own number, since a vault keeps whatever a set-aside ledger names. It is then sent again to the vaults that deleted it.

**Rejected.** Keeping every upload from before a broker was given up. That broker seldom returns, so they would stay for good.

**Tests.** `test_a_merge_gives_each_name_its_latest_version_and_keeps_every_binding` and `test_a_merge_brings_back_a_dataset_whose_upload_was_dropped_here` in `tests/broker_core/test_core_datasets.py`.
