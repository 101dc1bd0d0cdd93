# 505: one spec that could not be sent made `submit_many` refuse the rest

State: fixed.

Found by independent testing of the clients.

**How it showed.** One argument that was not UTF-8 gave all 150 specs the same error.

**Cause.** Specs were encoded while batches were built, inside the handler for a failed request.

**Fix.** Each is first encoded and decoded alone, which also catches wrong types and sizes that would have the broker refuse the whole body. Keys keep their indexes.

**A twin, of the fix for 102.** The test's integer of 70 bits overflowed the msgpack from which a change's fingerprint was taken, and made the leader rebuild its core. It is now taken from JSON.

**Not changed.** Over plain HTTP, a batch whose JSON does not fit the schema is refused whole, as `invalid`.

**Cost.** One more encoding and decoding of each spec in the client.

**Test.** `test_a_spec_that_cannot_be_sent_fails_alone` in `tests/api/test_refused_submissions.py`.
