# 6405: a job shunned the very host that was kept for it

State: fixed.

**Found by** seed 98000036 of the fault simulation, with `--networks --snapshots --streams --crowd --ill-timed`.

**Cause.** A new job is told which hosts the broker reserves for others, but never when that ends. One that stayed on its campus for want of disk had such a host kept for it, and both stood idle.

**Fix.** Such a job forgets the reservations after a minute.

**Test.** That seed, in `tests/chaos/test_ill_timed_faults.py`.

**Cost.** It may take a slot that is still reserved for a larger job.
