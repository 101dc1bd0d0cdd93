# 806: stranded jobs used up their owner's fair share

State: fixed.

Found by an independent record of clients' requests.

**How it showed.** With six jobs stranded, a user ran 0.5 jobs to another's 4.8 on equal shares, and was told that she had 7 slots.

**Cause.** Every job with a campus that was neither held nor over counted as a slot.

**Fix.** A stranded job does not. A restoring job still does, since it is first in line for a slot. When stranded jobs come back, their owner may be over her share until some end.

**Test.** `test_a_stranded_job_takes_none_of_its_owners_share` in `tests/broker_core/test_core_shares.py`.
