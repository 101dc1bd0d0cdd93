# 10315: a host that was off through a move and a new key never returned, and a restore passed `max_running`

State: fixed.

**Found by** independent testing of procedures.

**The host** asked only brokers for the new key, and knew none that was left. Its controller, which could have named them, refused its certificate.
A controller now tells anyone the brokers' addresses. They need no proof, as the chain of authorities proves itself. Putting them in the controller's certificate was rejected, since a later move would outdate it.

**Cost.** A controller completes a handshake with a caller that has no certificate, and answers only that one path. A host of 0.6.0 still needs the new address by hand.

**The array.** Jobs that ran at the backup kept their turns, and those whose saves came back were given turns too. A save now takes the turn of a job that has none, or else waits in the queue.

**Tests.** The last of `tests/acceptance/test_changing_the_key.py`, and `test_saves_that_come_back_keep_an_array_to_its_max_running` in `tests/broker_core/test_core_lost_ends.py`.
