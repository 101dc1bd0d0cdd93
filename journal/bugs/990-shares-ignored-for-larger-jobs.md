# 990: a user whose jobs are larger than the others' does not get her share

State: open. No fix has been tried.

**Found by** independent testing of every promise. With 20 shares to 1 and jobs of four cores, she ran 4 jobs against 19.

**Cause,** by reading. Room is gathered for one job of a kind on a campus at a time, and every other free slot goes to small jobs. When one of her own jobs ends, the gathering job takes that host and gives up what it had gathered.

**To try.** Letting as many gather as her share is short.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
