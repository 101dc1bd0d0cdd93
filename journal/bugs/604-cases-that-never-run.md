# 604: the tests left out the cases that need a guest image

State: fixed.

**Found by.** A review of the checks.

**Cause.** `scripts/test` built no image, so 15 cases were skipped. Tests of rot were skipped where `/tmp` is a tmpfs.

**Fix.** It builds one in `.venv/`, and again when the recipe changes. A `TIDEPOOL_TEST_IMAGE` that is already set is kept, and an empty one
skips those cases. If the build fails, the script says so and goes on: Debian's archive may be out of reach, or lack a package for a while, as
it did for bullseye's kernel. Where `/tmp` is a tmpfs, the tests use `/var/tmp`.

**Cost.** About half a minute for the image, and 15 minutes of a core for the guests, which the workers share.

**Test.** `tests/test_reach_of_checks.py`.

**The scenarios.** 27 of the 40 `promises-*` scenarios were run at df33c24, on 32 cores with a load of 20 to 60, and `flips` before them. `mayhem` failed a check that counted a pause as work, which was mended. `relays` and `rescues` failed, and passed at 7196e6c.
The other twelve passed at ceed069, at loads of 5 to 117.
`power` failed three times: its three large jobs were restarted to move them into memory. `relays` had failed in the same way. Those jobs rewrite 1.6 and 8 MB a second, and the manual says that a job above 1 MB a second is moved. The scenario and the check are older than that rule. The record now has each job's rate, and the check allows one such move for a job above it. `power` then passed.

## Three faults of the simulation

Of 10,000 fresh seeds at 42ceddc, with `--streams --upkeep` and half of them with `--damage`, seven failed. None was the product's fault.

- Five: "succeeded without finishing". A user resumed a job from its saved end, so the new job only sent its results, and the imitated host recorded no exit. It now does, and the oracle checks that what the vault calls an end had exited with 0.
- 2006339: "runs, and is not saved". The simulation triples the time between saves to get more drafts, which passed the check's 600 s. The first guess was that drafts starved the save. That setting now goes back to the product's before the check.
- 2009267: "a loop spins". Over a thousand clones were calling, and a controller passes on the stamp of each hello. Only stamps beyond one for each hello now count.
