# 2720: failures on one host kept a job from its lab's other hosts for up to five minutes

State: fixed.

**Found by** `python -m drills.chaos --seeds 16052122 --streams --crowd --dear-writes` at 4fd4d07a, as a stall.

**How it showed.** A job failed nine times on one host, while the lab's only other host was busy. Once that was free, the job still waited for over 200 s.

**Cause.** A job's rest from a lab doubled with every failure there, though all were on one host.

**Fix.** Each host counts at most three times towards its lab's rest. The rest from the host itself doubles as before.

**Test.** `test_failures_on_one_host_do_not_keep_a_job_from_the_rest_of_its_lab_for_long` in `tests/site/test_site_second_tries.py`.
