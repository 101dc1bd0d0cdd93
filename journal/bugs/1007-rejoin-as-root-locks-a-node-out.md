# 1007: a join that root repeated left a broker unable to start again

State: fixed.

**Found by** independent testing of the operator's tools. The running broker went on, and failed only at its next start.

**Cause.** The join writes `pool.json` and the spares anew, as root's and private, and only `--service` gave the folder back.

**Fix.** In every role, the files that it writes go to the owner of `credentials/`.

**Rejected.** Having every small write keep the old file's owner: root's agent also writes where jobs can make files.

**Cost.** None.

**Test.** `test_root_leaves_no_file_of_its_own` in `tests/server/test_repeated_join.py`.
