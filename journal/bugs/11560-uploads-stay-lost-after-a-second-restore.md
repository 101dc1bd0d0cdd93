# 11560: a dataset and a job's inputs stayed lost though their vaults had turned up

State: fixed. It came from the fix of [11200](11200-a-ledger-without-its-vault.md), and was never released.

**Found by** independent testing of restores. After a restore without the vaults, and a second with all three, `data list` still said `lost`. Neither restore named the loss.

**Cause.** Uploads' rows lie in the ledger's cold files. The first merge took the dataset and the job without them, and claimed their numbers. So the merge of the whole ledger had nothing new to bring them with.

**Fix** (`_late_uploads` in `core/recovery/merging.py`). A merge also brings the uploads that datasets, and jobs that came back earlier, name and lack, and those jobs' kept checkpoints. A restore counts an upload with no row among the lost ones.

**Cost.** Such a job stays held until its owner releases it, since that hold may have replaced one of her own.

**Test.** `test_an_upload_whose_row_was_in_the_lost_file_is_named_and_comes_back_with_it` in `tests/server/test_ledger_without_its_vault.py`.
