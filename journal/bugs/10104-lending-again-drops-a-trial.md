# 10104: lending a reclaimed host again dropped its trial's work

State: fixed. It cost time, and no answer.

**Found by** independent testing with recorded runs.

**Cause.** An ended trial was taken to have failed if its host was lent at that moment. A runner's end was likewise told to the ledger, which closes its epoch, if its host was lent again.

**Fix.** The cause that the host gave decides. A trial that did fail keeps its drafts too: they are saved, or with no broker resumed from, at most three times.

**Test.** `tests/site/test_site_furthest_work.py`: a trial whose host is reclaimed and lent again.
