# 11313: a whole capture waited behind every smaller save

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on f5ff84fe: seed 99000225 of `--networks --crowd --ill-timed`, whose course that commit had changed. A job that had grown to 96 MiB went unsaved for over 130 s on a busy relay.

**Cause.** Smaller saves go first, and a large one gets a tenth of the link. A whole copy for a new holder ranks as a first save once it has waited ten seconds. A whole capture for the old holders did not.

**Fix.** It does now. In the test, such a save took 91 s, and now takes under 35.

**Cost.** Other jobs' deltas wait for it.

**Test.** `tests/site/test_site_whole_saves.py`.
