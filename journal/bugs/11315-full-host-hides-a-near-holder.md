# 11315: a copy crossed a thin uplink, though a near host had room

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on ee858c58: seed 157022032 of `--crowd --reboots --sharing --cut-offs`. A copy of 96 MiB crossed at 0.4 MB/s.

| Cause | Fix |
|---|---|
| The search for a nearer holder prefers one that has an old copy. It kept finding the host that had just refused this one, and its answer was then thrown away. | The search itself passes over such a host. |
| The other near host had fallen silent three times during the faults, and so ranked below any far one for half an hour. | It still ranks below a far one that is quickly reached, and now above one that is not. |

**Wrong guess.** That the near host had made the capture, and so could not hold it. The fix for that did nothing for this seed, and mended [11316](11316-trial-waits-on-an-origin-that-cannot-be-held.md).

**Tests.** The first two of `tests/site/test_site_better_holders.py`.
