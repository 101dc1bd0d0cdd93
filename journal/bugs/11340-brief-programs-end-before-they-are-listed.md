# 11340: a brief program's place was sometimes never listed

State: fixed. It cost time after a restore, and no answer.

**Found by** a test of `tests/snapshot/test_clock_offsets.py` that failed once in three full runs. With 24 at once it failed 5 of 72 times, and 11 of 72 on 0.6.0.

**Cause.** The diverter let a sampled program go, and only then had Python read its mappings. A brief program had often ended by then, and later samples are rare.

**Fix.** A sampled call is answered after its place has been noted. The test then passed 144 of 144 times under the same load. A first version also left the calls of traced programs unanswered, since they share that function.

**Cost.** A sampled start waits for Python. That was not timed.
