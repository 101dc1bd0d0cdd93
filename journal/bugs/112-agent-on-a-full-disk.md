# 112: an agent could not start on a full disk

State: fixed.

**Found by.** Independent testing of copies, with both holders on full XFS disks. Their sound copies were out of reach, and the job was
stranded.

**Cause.** The agent removed `work` and made it again. XFS did not give the inode back. Behind that, the sandbox's probe makes a folder too,
and let its `OSError` end the agent.

**Fix.** `WorkFolder` empties the folder and keeps it. If that or the probe cannot write, the host says so, takes no jobs, serves its
copies, and tries again every 30 s.

**Twins.** A disk that is read-only failed in the same places, and in more: see [318](318-hosts-delete-sound-copies.md).

**Cost.** None.

**Test.** `tests/host/test_troubled_disks.py::test_an_agent_that_can_make_no_folder_starts_and_serves_its_copies`.
