# 4113: A restore needs more of the kernel than the job did

State: partly fixed. Three of its four jobs are declined.

Found by independent testing of snapshots, programs and software, and with outside programs. Each of these jobs was called saved, and then restored on no host.

| Job | What the restore needs |
|---|---|
| 40,000 small mappings with content | Twice the mappings, as it fills them elsewhere and then moves them |
| Hundreds of memfds, or thousands on new kernels | Room for all in one socket's queue |
| More mapped files than its limit on descriptors | All of them open at once |
| 560 daemons | A passing parent for each |

The first is restored: a process with many mappings now has its small ones laid side by side, as each gap was a mapping too. The rehearsal (4101) declines the others, so the job runs on and its last checkpoint stands. No way to restore those has been tried.

Tests: tests/snapshot/test_once_unrestorable.py, which has an expected failure for the daemons.
