# 11400: the jobs of a lab that lost power shared cores 10 s late, or never

State: fixed. It cost time, and no answer.

**Found by** a real run in which a full pool of one-slot hosts lost two labs, host by host over 2 s. Their jobs waited a median of 72 s "for a free slot". [11401](11401-guest-sent-away-at-once.md) is the other cause.
In `drills.bench.busy_controller`, 487 of a powered-off lab's 662 jobs waited 10 s for nothing.

| Cause | Fix |
|---|---|
| A job may share cores once its whole lab has gone. Hosts are missed one at a time, so all but the last host's jobs were looked at too early, and slept until their next look. | The lab's waiting jobs are looked at when its last host is missed. |
| A lab that has a closing time never counted as gone without warning, at whatever hour it went. | It does, unless it went within 45 minutes of that time. |

The benchmark's power-off then had a median of 7.3 s, from 14.5, with other changes of that hour in it too.

**Not a cause, but it looks the same.** A host without cgroups that lends only some of its cores shares none, and nor does one that lends fewer slots than cores ([owners](../../docs/owners.md#jobs-limits)).
A local pool on a machine of many cores is of the first kind. How the first run's hosts were set up is not known.

**Cost.** A lab that is switched off at another hour than its fleet file gives counts as lost without warning.

**Tests.** The last two of `tests/site/test_site_sharing.py`.
