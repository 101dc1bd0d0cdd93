# 4113: A restore needs more of the kernel than the job did

State: fixed.

Found by independent testing of snapshots, programs and software, and with outside programs. Each of these jobs was called saved, and then restored on no host.

| Job | What the restore needs |
|---|---|
| 40,000 small mappings with content | Twice the mappings, as it fills them elsewhere and then moves them |
| Hundreds of memfds, or thousands on new kernels | Room for all in one socket's queue |
| More mapped files than its limit on descriptors | All of them open at once |
| 560 daemons | A passing parent for each |

The first is restored: a process with many mappings now has its small ones laid side by side, as each gap was a mapping too. The store now holds further sockets of 200 files each. Past half of the limit on descriptors, a mapped file is opened by its path when its turn comes. The engine may have 2,048 tasks more than the job, whose own limit is unchanged.

Tests: tests/snapshot/test_once_unrestorable.py.
