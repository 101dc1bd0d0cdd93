# 768: a broker that caught up stored a shared part many times

State: fixed.

**Found by** independent testing of the fix of 304. One 8 MB file, submitted 24 times while a broker was paused, took 93 to 97 MB there and 9 on the others.

**Cause.** Both peers sent each name. The second arrival replaced the link with a new file.

**Fix.** A sound file that is already there is kept.

**Test.** `test_a_shared_part_that_arrives_twice_stays_shared` in `tests/vault/test_vault_damage.py`.
