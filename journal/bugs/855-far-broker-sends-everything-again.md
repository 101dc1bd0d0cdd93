# 855: a new broker that had every file was not ready for minutes

State: fixed.

**Found by** `drills.procedures move-three --seed 2`. One `brokers --wait` took over 200 s and the next gave up at 240 s, while the new vault was as large as the others.

**Cause.** All brokers compare with a new one at once, and each then sends all that it lacked. The one on its own campus finished in a second. The one behind the thin uplink sent it all again, and the new broker waited for that. Shuffling the namespaces helps only in a vault of many listings.

**Fix.** A broker asks again just before it sends large blobs. The three waits of that drill then took 4, 59 and 50 s, and the steps of `wipe-in-turn --seed 3` ended after 52 s in place of 194 s, in one run each.

**The drill's load.** At first it uploaded at three times the link's rate, which left backlogs that took most of those 240 s to clear. It was cut to about the link's rate before this failure, and stayed so.

**Cost.** One more round trip for each large blob in a catch-up.

**Test.** `test_a_new_broker_is_not_sent_what_another_has_sent_it_meanwhile` in `tests/vault/test_vault_levels.py`.
