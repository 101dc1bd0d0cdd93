# 10505: larger inputs starved behind smaller ones

State: fixed.

**Found by** independent testing on thin links. A job with 1.5 MB of inputs had not started after 180 s, while a sweep of 0.6 MB each went past it.

**Cause.** A host takes one rate for its inputs, so such a transfer waits for a fifth of a link, and cannot be pre-empted. Its band's floor is only a tenth. And whatever one fixed transfer gave back went to the next small one.

| Option | Verdict |
|---|---|
| Let it start on its floor | It would keep that rate to its end. A large input that met a sweep's last second would take ten times as long on an idle link. |
| Raise it after a time | The scheduler has no clock, and a time would have to be guessed for each link. |
| Count the bytes that overtake it | **Chosen.** After four times its own size it goes before all, at whatever the link has. Its band so gets a fifth, in time and not in rate. |

**The same mistake.** Fixed transfers left one tenth of a link free, however many bands waited. So beside a stream of inputs only one size of save moved. They now leave a floor for each band that waits with nothing moving, up to half of the link.

**Cost.** Small inputs wait while the large one passes. The job above started after 45 s.

**Tests.** `tests/policy/test_policy_starvation.py`.
