# 11309: a job awaited the word of a lab that it still avoided

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on 8026e024: in seed 157072023 of `--crowd --reboots --sharing --cut-offs`, a job stood for three minutes beside free hosts.

**Cause.** A job that runs well forgets its failures, but kept away from their hosts for up to five minutes more. Its next failure then needed a second lab, and the only one was such a host.

**Fix.** Those waits are cut to a minute when it runs well, as they are at a retry.

**Test.** The last of `tests/site/test_site_second_tries.py`.
