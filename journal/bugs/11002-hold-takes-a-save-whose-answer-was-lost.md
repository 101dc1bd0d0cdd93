# 11002: `hold` took an older save for its own after a broker's pause

State: fixed. A hold dropped work, and did not say so.

**Found by** independent testing of the core. The job was held at a capture from 20 s before the request.

**Cause.** A controller that goes on without brokers lets go of the capture that it was committing. When the record then showed that saved, it dated the save by the news.

**Fix.** A save is dated by its own capture, or else by the record. A request is also met only if the saved running time is at least what the instance had when it was asked, which is a fact where a date is a guess.

**Test.** `tests/site/test_site_fresh_saves.py`: a save whose answer was lost.
