# Letting labs sleep, and waking them

**Problem.** A copy kept its host awake, and nearly every host has one, so a lent lab never slept. And a lab that did sleep was lost to the pool until someone came.

## Who decides

| Option | Verdict |
|---|---|
| Each campus's controller | It works while the campus is cut off. But it sees neither the queue nor other campuses' stranded jobs, and forgets sleepers' cards when it restarts. |
| **The leading broker** | Chosen. It has the queue, every record and every host's last offer, so one pass answers all four needs: holders, slots for restores, slots for new jobs, and second labs. |

A need must stand at two reviews, 2 s apart, or every job between two hosts would wake one. A stranded job's holders are called at the first.
Hosts that were called count as coming for two minutes. After that others are tried, since nothing tells a sleeping host from a broken one.

## Who calls

Routers drop Wake-on-LAN's broadcast, so the caller must be in the lab, and a lab that is wholly asleep has none. So the leader keeps one host awake in each, by an order that lapses after 90 s.
It prefers one that has a job, which costs nothing. With no such host another lab's tries, which serves a command that can cross routers.

Cards could not go in a host's offer, as the broker groups hosts by equal offers. They have a table of their own, since a new leader must wake hosts that it has never heard.

## A command from the fleet file runs on owners' machines

Until now nothing that an administrator wrote ran outside a sandbox. A sandbox has no network, so this cannot run in one.
An agent that root set up runs it, and one under a person's own account does not unless told. The leader passes on no such order from a controller, so one campus's server cannot run commands on another's hosts.
A campus's own controller, or one that stands in for it, still could, until hosts [asked a broker](bugs/11091-controller-chooses-a-wake-command.md).

## What sleep costs jobs

Simulated, by `python -m drills.simulator.sleep`: the mixed twin with 100 jobs on about 900 slots, for 14 hours, on seed 11. A host sleeps after 15 idle minutes, and is lent again 70 s after a call.

| Idle hosts | Asleep, % of all hosts' time | Lost, % | Of that, pauses and the agents' CPU | GB written a host a day |
|---|--:|--:|--:|--:|
| Stay awake | 0 | 0.26 | 0.10 | 54 |
| Sleep, and are woken | 49 | 0.48 | 0.26 | 45 |
| Sleep, with no `wake_command` | 53 | 0.54 | 0.29 | 46 |

On slightly earlier code the first two rows were 0.40 and 0.62 on that seed, and 0.40 and 0.53 on seed 12. So sleep halves the machines' waking time for 0.1 to 0.2 points.

We expected stranded jobs to be the cost, and found none: a holder that sleeps is replaced by one that has a job. The cost is in pauses and CPU, probably because copies, repairs and jobs crowd onto the hosts that are awake.
So waking gained little here. It matters when the load rises, or when the last holders sleep, and this steady load had neither.

## Energy

`watts` is charged for each host that has a job, once however many it has. Asleep, idle and on watch count as nothing, so the figure is the jobs' and not the lab's whole bill.
