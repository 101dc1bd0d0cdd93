# 2310: a key was refused for inputs with the same contents and newer times

State: partly fixed.

**Cause.** A repeat had to have the same spec, and a bundle's digest covers its files' times.

**Fix** (`client/contents.py`). A request also carries a digest of itself without the times, and the broker compares that. The first version missed a VM's drives, which hold the times in their bytes.

**Rejected.** Leaving times out of bundles. `make`, and indexes that must be newer than their data, depend on them.

**Left.** A job that a 0.4.0 client submitted has no such digest, so its times still count.

**Attempt, undone.** For such a job the broker read both bundles' lists of files from the vault, and compared them without times. The test passed, as did a repeat of a real 0.4.0 client's key, and changed contents were still refused. So were `data`, `software` and a sweep's inputs, which it did not cover.
It made the leader decode users' lists in one call that holds Python's lock: 0.38 s of CPU for each at 250,000 files, as often as anyone repeats a request. That is worse than a refusal which names the job.

**Tests.** `test_a_script_of_submit_wait_and_fetch_can_be_run_again` in `tests/files/test_unpacking_beside_others.py`, and the one on drives in `tests/api/test_what_is_sent.py`.
