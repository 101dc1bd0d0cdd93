# 11627: a user with large jobs lost part of her share whenever one of them started

State: fixed.

**Found by** `test_and_when_the_other_has_queued_a_yet_smaller_job`, which failed now and then as the number of messages changed. With a fair share of 8.6 hosts, 24 seeds gave her 8 in 16, 7 in seven, and 5 in one.

**Cause.** No host is kept for a job while some host has room for it. A host that her previous job had taken in the same round still looked free, so smaller jobs took every other free core, on hosts that had been kept until then too.

**Fix.** That question counts the places that are taken. The same seeds now give 8 in 22, and 7 in two.

**Wrong guesses.** A campus may put a small job on the host that was meant for a large one, and hand that back, which shuts its kind out for two seconds. Both happen. Mending them still left a seed at 6, and added nothing to the fix, so neither was kept.

**Test.** `tests/site/test_site_misfits.py`: room is gathered though the job before has just taken an empty host.
