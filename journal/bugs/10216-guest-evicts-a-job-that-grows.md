# 10216: a host's own job was moved when it grew, and the guest stayed

State: fixed. It cost time, and no answer.

**Found by** independent testing of stops.

**Cause.** A job grew only into memory that was promised to nobody, and a guest's promise counted.

**Fix.** Guests' memory counts as free for the host's own jobs. The guest then makes way if the memory is really wanted.

**Test.** `tests/host/test_growth.py`: a guest makes way for a job that grows.
