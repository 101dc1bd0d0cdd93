# 7616: after a power cut, queued jobs took slots that another campus's restores had just chosen

State: fixed. Found by running the script of [2204](2204-queued-jobs-take-restores-slots.md) again. It failed in 13 of 15 runs on this release's code, and in none of 3 on 0.5.0.

**Cause.** A restore that chose a slot elsewhere at once stopped counting in its own campus's `slots_wanted`. The other campus had yet to hear of it, and still offered that slot. Why 0.5.0 met this less was not traced.

**Wrong guess.** That hosts were unfit while they proved their snapshots. A log of each `Load` showed otherwise.

**Fix.** For 45 s after a controller's grace, such a restore counts until it has its place.

**Cost.** Meanwhile it may count twice, and keep one more queued job waiting. Outside that time the race remains: see [6407](6407-crowded-seeds-still-fail.md).

**Tests.** The cases of `tests/site/test_site_blackout.py` with a gap of 1 s fail without it. The script passed in 6 runs of 6.
