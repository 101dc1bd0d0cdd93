# Real hosts that lend every core

## On one machine

`promises-full-hosts` at three tenths of its size had 49 agents of eight slots behind NAT, and 333 unchanged jobs. It ran at 91360eee with seed 4014, on 32 cores that were otherwise three quarters busy.
Every answer was right, and every check held. Lost time was 6.2% on jobs of under seven minutes, and links peaked at 87% of their budgets.
Jobs ran again a median of 7 s after the power-off, and 20 s after the stampede. The second figure is void: the drill took 25 s to kill eight hosts, probably as each of its system calls waited for the checker's thread.

A job took 56 MB, of which 35 were in its agent, and 1.5% of a core in the storm. So 128 GB hold under 2,000.

## Two questions for more machines

1. **What does real networking cost a full host?** With 0.4.0, eight large jobs lost 2.2 to 2.4% on one machine, and 13% on separate ones. [We guessed](target-pool.md) that the machines' tunnel was the gap, and never measured it.
   One machine cannot say, as it has only loopback. It takes four hosts of two cores and a server, three times over for three runs: 27 cores.
2. **Do the promises hold with 20,000 real jobs?** They need 1.1 TB, and imitated hosts have no copies for the checker to read. `twenty-thousand` takes 60 machines of eight cores, and ten for its servers and client.
   A twentieth of it comes first, to size those machines.
