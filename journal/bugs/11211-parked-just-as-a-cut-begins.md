# 11211: a job that is parked as a cut begins goes on from an older draft

State: fixed.

**Found by** independent review of 0.6.0's records, in [the design of trials](../trials.md#left). A scripted reboot 2 s into a cut repeated 30 s of work, and one 30 s into it repeated none.

**Cause.** Until its controller went on alone, which takes ten seconds, a capture did not carry its output. Only the vault could then take that.

**Fix.** A parked capture carries its output whatever its host knows of the brokers, unless it is of the job's end. That was done [to shorten a reboot](../remarks.md), and the expected failure then passed.
As in any cut, a capture with over 16 MiB of new output still waits for the vault.

**Cost.** That one checkpoint is larger by its output.

**Test.** `test_a_job_that_is_parked_early_in_a_cut_repeats_nothing` in `tests/site/test_site_known_limits.py`, and with real processes `test_a_parked_job_goes_on_with_no_broker_to_take_its_output` in `tests/acceptance/test_reboots.py`.
