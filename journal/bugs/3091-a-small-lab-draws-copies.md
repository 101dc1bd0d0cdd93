# 3091: the hosts of a very small lab write ten times their budget

State: fixed.

**Found by** the target pool's day, in which one host wrote 861 GB.

**Cause.** A holder's lab was chosen by its link, and only then a host by what it had written. A lab of four has as good a link as a lab of 100, and the shortest queue. So `holder_sooner` sent it the copies that waited elsewhere, however worn all four hosts were.

**Fix.** [Passing over worn hosts](../causes-of-the-misses.md#the-worst-hosts-writes) cuts the worst by two thirds. That still misses 150 GB on a strained campus. It also gives up that link, so drafts there get 2 to 4% older.

**Test.** `tests/simulator/test_simulated_wear.py`.
