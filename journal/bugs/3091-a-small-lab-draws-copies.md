# 3091: the hosts of a very small lab write ten times their budget

State: open. It costs only wear.

**Found by** the target pool's day, in which one host wrote 861 GB.

**Cause.** A holder's lab is chosen by its link, and only then a host by what it has written. A lab of four has as good a link as a lab of 100, and the shortest queue. So `holder_sooner` sends it the copies that wait elsewhere, however worn all four hosts are.

**Tried.** [Passing over worn hosts](../causes-of-the-misses.md#the-worst-hosts-writes) cuts the worst by two thirds. It also gives up that link, so drafts get older. The code is in `experiments/worn_hosts.patch`.

**Test.** An expected failure in `tests/simulator/test_simulated_open_bugs.py`.
