# 4705: a job did not end, once in 37 runs

State: fixed. Found by independent review of 0.5.0.

**Seen.** It piped 3 MB into `(sleep 40; cksum)`, was saved every 2 s, and lost two hosts. We ran that job 16 at a time with two kills each, under a load of 60 to 100 on 32 cores, and kept the threads of any that lasted 240 s (`drills/stuck.py`). Five of the 224 that were submitted did. In those that were caught between dumps, the writer slept in `pause()` with every signal blocked, and `write`'s arguments in its registers.

**Cause.** A dump cuts a large write, and the agent follows its rest. Before the next dump it keeps that thread's registers, and sends it to `pause()`. The engine lists each thread that is in a call, and the agent then put the true registers into that list. On busy cores the thread had not yet run, so it was in no call and on no list. The running job went on rightly, but the snapshot had a thread that was about to pause for ever. A rehearsal ends before that.

**Fix.** The agent lists every thread that it has parked. It costs nothing. A snapshot that 0.5.0 took so cannot be mended, as the count of written bytes is gone.

The same hunt then ended all of 382 jobs rightly, with 152 later instances.

**Wrong guess.** We had put it down to 4102 or 4214. It may well be the cause of [2631](2631-a-composed-job-never-ended.md)'s two sightings.

**Test.** `tests/snapshot/test_late_parking.py`.
