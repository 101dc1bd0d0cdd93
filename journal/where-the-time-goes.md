# Where the time goes

## Questions for many machines

20,000 real jobs need about 1.1 TB of memory, so one machine cannot answer these. Nothing has run at that size since packs, trials, saves at a reclaim and parking came, and the one earlier run had neither NAT nor caps.

1. When all 20,000 are submitted at once, how long do their starts and first saves take, beside the hardware's limit, and what do they wait for?
2. How soon do jobs compute again after a class change, a lab's power-off, 150 kills, a loss on a cut-off campus and a reboot of every host? The targets are 10 s, and 60 at p99.
3. Does every job save within 5 s of losing the leader and the biggest controller together?
4. Do the promises hold through all that, behind NAT and with a third of the labs closed?

The smallest cluster for that is set by memory: 33 agents to a machine of four cores and 16 GB. A rehearsal of 118 hosts at the same density comes first.
