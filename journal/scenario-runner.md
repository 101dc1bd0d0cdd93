# The scenario runner

**Problem.** Lost time has to be measured from outside, with link caps that the product cannot talk its way round, on
hundreds of agents that share one machine. A real run and a simulated one must meet the same faults.

## One trace
A scenario and a seed become a list of outages before anything runs. Each host's churn, each timed fault and the job mix
draw from streams of their own, so a variant keeps its base's faults, and two policies meet the same ones. Only the leader,
a runner and its holders are looked up at run time. Outages overlap (a paused host's lab loses power), so the trace has no
"start" to pair with each "kill": a node's state follows from the faults still on it.

## The network
| Option | Outcome |
|---|---|
| Every node on loopback, with htb and u32 filters on `lo` | Not built. A packet falls into one class, but between campuses it crosses six caps. |
| A namespace per node, bridged by lab | Not built. ARP floods every port, and an unanswered ARP turns a silent host into a quick "no route". |
| A namespace per node, lab and campus, routed, with no ARP | Chosen. Each link is one veth pair with one htb class a side, so it needs no filters, and its counters are the link's load. |

A power-off is an nftables drop on the host's router, then SIGKILL. The order matters: in the quick drill a job runs again
0.15 s after a plain kill, whose reset gives it away, and 2.7 s after silence.

The runner's client has a line of its own to each campus. Otherwise its polling would count as uplink traffic.

Namespaces are held by descriptors and have no names, and nodes get a parent-death signal. After SIGKILL of a runner with
three brokers and eight hosts, no process was left.

## The standard job
It sleeps out each step to a deadline, so its length is known without a reference run. It makes up at most 5 ms a step:
a job that caught up freely would hide a 40 s pause. The time that it waits at a safe point is never made up.

## Wrong guesses
- *A job that mostly sleeps does not mind a busy machine.* Jobs run at idle priority. With a load average above 200 on 32
  cores, one restored job took 13 s from its start to its first line, which usually takes a fraction of a second. The record
  now samples idle CPU, and the report says when there was none.
- *SIGTERM can be turned into SIGINT.* A shell's background job ignores SIGINT, so the runner carried on.
