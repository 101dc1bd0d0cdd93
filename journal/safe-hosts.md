# A host that could miss harm to a job takes none

**Problem.** An ordinary user's agent cannot load BPF, so a signal to one inner process could pass for success ([201](bugs/201-signal-for-one-process.md), [202](bugs/202-pause-changes-a-call.md)).
On NFS or ZFS a refused write could too ([225](bugs/225-brief-fill-of-the-disk.md)). Those entries have the attempts to see such harm without rights. A researcher cannot choose her hosts, so a warning did not help her.

**Choice.** The agent says in its offer why it is unsafe (`host/safeguards.py`). Its controller benches it, unless the fleet file has `unsafe_hosts = true` for its lab or campus.
A local pool's launcher sets `TIDEPOOL_UNSAFE_HOSTS=1` for its controllers.

| Also weighed, on paper | Why not |
|---|---|
| A setting on the host | Its owner would decide about other people's answers. |
| Asking whether the agent is root or the service | Root in a container, and the service before Linux 5.19, have no BPF either. |
| Requiring cgroups and `hidepid` too | Their lack gives no wrong answer, and it would bench root's agents on machines without systemd. |
| Putting a local pool's allowance in its fleet | `fleet apply` would take it away, and a local pool of 0.4.0 would lack it. |

**Cost.** A benched host takes no new copies either. A host of 0.4.0 says nothing, and so is used until it is upgraded.

**Tests.** `tests/host/test_safeguards.py` and `tests/site/test_site_unsafe_hosts.py`. `python -m drills.desktop guards` is for the real service, with cgroups.
That scene has passed whole once, in 843 s, on an image without GNOME. In an earlier run a stranger's kill, a stop and a full disk each cost only the instance, and jobs of both kinds were held at their memory.
Before its last part, about an ordinary user's agent, the guest's kernel panicked at an `int3` in `__schedule`, as it had once before.
That looks like the emulator running code that another CPU was patching, so the scenes now use one thread. Such a run passed the same parts, and was stopped for lack of time in the last.
In another run, on a machine with a load of 90, the host offered no snapshots. Its log was lost, so the cause is unknown. A failed scene now prints it.
