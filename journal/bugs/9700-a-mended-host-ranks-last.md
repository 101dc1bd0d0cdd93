# 9700: a job went back to the hosts that lacked its program, and not to a mended one

State: fixed. It cost time, and no answer.

**Found by** seed 710029 of the fault simulation, with `--cut-offs --dear-writes --reboots --sharing --networks`, as a stall.

**Cause.** Hosts were ranked by how often the job had failed on each, for any reason. One of a lab's three had twice shut down under it, and had once been broken. So the job went back to the other two, where it could not start, and the lab's back-off doubled each time, to 256 s. Only the third host's word could settle it.

**Fix.** A host where the job last failed to start counts three failures more. The seed's job now fails at 326 s, against 1,038 s.

| Option | Verdict |
|---|---|
| Count no failure that is the host's own | Not built. A host that always refuses would get every try. |
| Rank a failed start below everything | Not built, for the same reason. |
| **A fixed extra weight** | Kept. A host that stays broken gets three more tries at most. One that has failed the job far oftener is still tried late. |

**The same held for restores.** In seed 110000699 three hosts could not restore a job, and the one that could had twice gone down under it. A failed restore now has the same weight, and that seed's job is through at 230 s.
In seed 110005732 only one lab suited a job. Full disks had refused it there five times, so its fourth failed start closed the lab for 256 s. A job now shuns the only lab that suits it for a minute at most.
