# 2692: a lab of one host is given copies until its disk is full

State: fixed.

**Found by** a real run of 150 hosts and 1,000 small jobs. That host got 295 copies, against a mean of 15.

**Cause.** Labs were compared by the load on their links, and a host's disk counted only once its jobs' deltas were known. In a crowd of first saves, none is.

**Fix.** A lab whose hosts hold over 1.6 times the campus's mean pays for each copy more.

**Test.** `test_a_lab_of_one_host_holds_about_as_many_copies_as_other_hosts`, in `tests/simulator/test_target_pool.py`. That host had 93 of 320 copies, and now has under 34.
