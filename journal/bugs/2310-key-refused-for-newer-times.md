# 2310: a key was refused for inputs with the same contents and newer times

State: partly fixed.

**Cause.** A repeat had to have the same spec, and a bundle's digest covers its files' times.

**Fix** (`client/contents.py`). A request also carries a digest of itself without the times, and the broker compares that. The first version missed a VM's drives, which hold the times in their bytes.

**Rejected.** Leaving times out of bundles. `make`, and indexes that must be newer than their data, depend on them.

**Left.** A job that a 0.4.0 client submitted has no such digest, so its times still count.

**Tests.** `test_a_script_of_submit_wait_and_fetch_can_be_run_again` in `tests/files/test_unpacking_beside_others.py`, and the one on drives in `tests/api/test_what_is_sent.py`.
