# 4321: too many inputs grew an agent by 770 MB

State: fixed.

**Found by.** Independent testing of access.

**How it showed.** A job took 200 folders that each linked to 20,000 files.

**Cause.** Every excerpt was listed before the limit was checked.

**Fix.** Listing stops at twice the limit, which leaves room for a rerun that replaces every input.

**Cost.** Excerpts that overlap so much that they list 500,000 names are refused.

**Test.** `tests/host/test_own_inputs.py`.
