# 2900: a job that was moving was called saved, however old its save

State: fixed.

**Seen.** A job is not saved while it moves, and the controller answered every request with "saved" meanwhile. 90 s into a slow move off a drained host, `save` exited 0 with 2 of 91 lines committed, and `hold` lost 90 s without a warning.

**Fix.** A hold calls the move off, and saves. A plain `save` is met by the move's own save only if that is under 20 s old. Otherwise it waits: the job is saved if the move is given up, and the user is told if it is not.

**Weighed.** Any request could call the move off, but `logs -f` asks every ten minutes, and would keep a large job on a drained host for ever.

**Test.** `tests/site/test_site_planned_stops.py`.
