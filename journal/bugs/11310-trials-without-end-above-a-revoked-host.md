# 11310: a job started trials without end, once a host of its line was revoked

State: fixed. It cost time, and no answer. It came with [keeping the furthest work](../furthest-work.md).

**Found by** the fault simulation on ffeccf1d: seed 157001138 of `--reboots --cut-offs --sharing`, and 157003090 of `--old-hosts --reboots --cut-offs`. The first job used 889 epochs in ten minutes, and made no step.

**Cause.** A lost runner was revoked, and the trial above it was lost too, with a draft. The ledger adopts no trial from a draft while any host of the line is revoked, so each such trial was dropped at once.
But the list of origins asked only about the top of the line, and offered the same draft again.

**Fix.** Both now ask the one function, `has_revoked_host`.

**Test.** `tests/site/test_site_stalls.py`: no trial is started only to be dropped.
