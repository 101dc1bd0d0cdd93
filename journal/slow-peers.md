# Slow holders and dead connections

## The problems

| Bug | Seen in 0.4.0 | Cause |
|---|---|---|
| 2206 | With one holder at 10 Mbit/s and five hosts idle, 80 s of work was at risk in place of 7. A restore took 54 s in place of 3, while `status` showed the job running on its dead host. | Placement knew planned rates alone, and a restore first waited for the save in flight. |
| 2207 | Saves stalled for 60 s after a host's address changed, or a NAT forgot it. | A kept connection was used again, and its packets vanished. |
| 2209 | A campus of three hosts lost its jobs when its uplink was down for 15 s in every 30. | Only four silences made a cut-off. |

## What was chosen

**The target measures the wire.** A transfer's whole time is no use: it includes the source's encoding, the target's sync, and the wait for a feed. A record leaves
its source whole, so time spent waiting within one is the network's alone. The target reports each second in which that gave under a quarter of the granted rate.
Loss shows the same way, since TCP turns it into slowness.

**A crawl has several suspects:** either host, and the way between their labs or campuses. A later quick transfer clears those that it touches. Two crawls with no
host in common blame the way. A slow holder is replaced in the middle of a save, but only if it adds over a quarter of the interval and 2 s. It is still better than none.
A suspect counts as slow for 30 minutes at most. A host that falls silent three times in 30 minutes is replaced as a holder too.

**A rescue that crawls is given up,** and the job resumes from its last save.

**The kernel finds dead connections,** with `TCP_USER_TIMEOUT` of 4 s and keep-alive probes after 10 s. A deadline in the program cannot tell a busy broker from a dead
path, but a kernel acknowledges however busy its process is. The probes also keep a NAT from forgetting. A host's line to its controller has no such timeout, because it has beats
and should outlast a cut.

**A controller on another campus takes any campus-wide silence for a cut-off.** One on the campus itself still needs four, since no uplink lies between.

**`status` follows the detector.** A rescue now shows `restoring`. That first fix missed a case: a controller in its grace period said nothing while it awaited the holders, though it had seen the
runner's connection close. Now the one step that handles a dead runner ends by saying so, if nothing else has.

## Results

Real processes in namespaces, one run each, on a machine that other work kept busy. The job has 64 MB, changes 4 MB a second and saves every 5 s.

| One holder's link | Most work at risk | Running again |
|---|---|---|
| Undisturbed | 7 s | 4 s |
| 10 Mbit/s | 7 s | 3 s |
| 1 Mbit/s | 10 s | 3 s |

After a change of address, saves that were due every 2 s came at most 5.1 s apart. With a firewall that forgets after 12 s, saves due every 20 s came at most 20.6 s apart.

What learning gains alone, simulated (`tests/simulator/tiny.toml`, seed 1, no churn, 4 of 21 hosts at 1% of their links): transfers crawled for 4,335 s in all against 13,328, and lost time was 0.20% against 0.65%.
A job that already runs on a slow host is not moved, so its own saves stay slow.
