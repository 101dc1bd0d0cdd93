# 746: a failed job waited for ever for a second opinion

State: fixed.

**Found by** reading why seed 52 of the fault simulation with `--crowd` stalled, on the code from before [422](422-copy-keeps-job-off-its-host.md) was fixed.

**Cause.** A failure is doubted while another lab could run the job. That ignored the disk for its copy, so a job that only one host could restore was run there again and again, and never failed.

**Fix.** Only hosts that could restore it count, by the rule of [403](403-saved-and-never-restored.md).

**Test.** The last of `tests/site/test_site_room.py`.
