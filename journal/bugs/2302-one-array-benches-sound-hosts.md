# 2302: one array benched sound hosts for everyone

State: fixed where most labs lack the program.

**Found by** independent testing.

**Cause.** A host was blamed whenever a job that it had failed did well elsewhere, even if that was the only host with the job's program.

**Fix.** The controller keeps the hosts where each array has failed and worked. It takes the blame back if over three times as many failed it, among them one in every lab where it worked.
That last condition keeps a large broken lab benched. In the simulator, with the program on one host of six, seconds 30 to 120 had 417 host-seconds on the bench before, and none after.

**Weighed.** Asking for two users' failures would leave a pool with one user unprotected.

Independent testing then gave the program to one whole lab of six, on a real pool, and the other five were benched again and again. So the blame is also taken back if it failed in over three times as many labs as it worked in.
In the simulator, that took 388 host-seconds on the bench to none.

**Cost.** The bench had also spared the array. On that real pool, 17 of its 300 jobs had failed after a minute, with most still queued. With this change, 270 failed within 35 s. Such an array needs a label.

**Test.** `tests/site/test_site_rare_needs.py`.

**One lab of four** still benched the other three, as independent testing of 0.5.0 showed. The blame is now taken back once an array has failed in three labs, and in more than it has worked in.
On that real pool no host was then benched, and 171 of its 200 jobs failed. Before, they waited for the one lab.

**Limit.** Hosts can be benched for the first moments, and for longer if half of the labs have the program, or all but two. The rest then look just like broken labs.

**The array's own jobs** then failed, where they used to wait. Now a job that would be blamed is first tried once on a host where its array works, and claims no other slot meanwhile.
For a missing program, that is a host whose last start of the array has lasted 5 s or ended otherwise. For other exits, it is one that has run a job which failed elsewhere, so those that fail twice before then still fail.
A new controller must learn this afresh.

Independent testing of that fix found that one row's mistyped command then waited hours for a sibling's host. So a failed start waits only if at least two of the array's jobs have failed so, and more than are running.

**Half of the labs.** A host is not benched for one array's failed starts if it has run other work in the last hour and failed nothing else.
With the program on two hosts of four, a second array ended after 480 s, and not 692, in the simulation. The first made more starts in vain: the pool had 276 in all, against 153.

## Attempt

Two wider rules were built. Never benching for one array's failed starts passed the expected failure, but a host that starts nothing at all was then never found out, and two tests of that failed. With only one array, the two hosts give the same reports.
Keeping the array off such hosts saved starts (94), but its waiting jobs kept their slots from others, which then took 704 s.
