# 409: a restore kept asking a holder that it could not reach

State: fixed.

**Found by** independent testing of the controller. With one holder cut off from the only free host, the job had not resumed after 120 s.

**Cause.** A failed transfer made the job avoid the target for 15 s and the source for 1 s. By the next try the source was forgiven, and was again the cheapest.

**Fix.** The job remembers for five minutes which pairs failed, and takes the source that failed longest ago, or never. The target is not blamed while another
source is untried. The same rule ends a twin listed under 423: two holders that cannot reach each other are now both served by the runner.

**Cost.** A target that nobody can reach costs one more dial before it is given up.

**Test.** The first and last tests of `tests/site/test_site_second_tries.py`.
