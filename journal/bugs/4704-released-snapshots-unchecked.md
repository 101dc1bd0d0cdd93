# 4704: Nothing checked that a later version restores 0.5.0's snapshots

State: fixed.

**Found by** an independent review of the tests. `RELEASES` in `tests/snapshot/test_released_snapshots.py` was empty, so the test compared today's code with itself, on one program.

**Fix.** The test takes 0.5.0 from git and builds its engine. That release starts each of eight jobs, saves it, restores it and saves it again, so that the snapshot holds its shim too.
Today's code then restores it, saves it, restores it and lets it finish. `released_jobs.py` adds four jobs, for kinds of memory, descriptors, processes and a blocked pipeline.

**Turned down:** storing the snapshots as files. One fits only the class of CPU that took it, and it carries the host's C library and interpreter, which are not ours to keep in the repository.

**Cost.** 23 s of one worker, and one build of the release's engine.
