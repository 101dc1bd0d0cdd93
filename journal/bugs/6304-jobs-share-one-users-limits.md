# 6304: a host's jobs share one user's limits on pipes and inotify

State: open.

**Found by** reading the code. Under a limit of two inotify instances, one user namespace took both, and its sibling's calls failed.

**Cause.** The kernel counts these by user, and all of a host's jobs are one. A service without root has no other ids to give.

**Fix.** None was kept. A share for each sandbox would protect the others, but fail jobs that fit today. Pipes have no such setting.

**Test.** An expected failure in `tests/runtime/test_open_bugs_of_sandboxes.py`.

## Attempt

We gave a user namespace a share of 8 inotify instances, a sixteenth of the usual 128. A program that took 20, and got them without the share, was refused 12. So a share fails a job that is alone on its host. `/proc/sys/user` has no limit for pipes at all.
