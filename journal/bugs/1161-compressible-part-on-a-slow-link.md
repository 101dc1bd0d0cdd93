# 1161: one part that compressed well made `fetch` give up on a slow link

State: fixed.

**Found by** independent testing of the clients, at 1 Mbit/s.

**Cause.** The client judged the link by a part's size after unpacking. It then asked for four parts at once, and the broker ended those that starved.

**Fix.** It goes by the bytes that crossed, and by no part of under 256 KB. Uploads share that code.

**Cost.** Parts that compress to less than that go singly until a larger one comes.

**Test.** The second of `tests/vault/test_slow_transfers.py`.
