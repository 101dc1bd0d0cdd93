# 9724: a reclaimed job's last capture expires while it waits for a link

State: fixed. It costs time, and no answer.

**Found by** following every job that repeated over 25 minutes, on the teaching week's twin with seed 99101. In 55 hours, 26 did so after a class. For 20 of them the reclaimed host had given up the capture, at its deadline of 20 minutes. All work that was repeated after classes came to about 0.2 points.

**Cause.** A class sends some 45 last captures through one lab's link, and the smallest go first. When several labs are taken at once, the largest get nothing for 20 minutes. The job's draft is often in the memory of another reclaimed host, which has given it up too. So the job goes back to its save, by up to 4.8 hours.

| Option | Verdict |
|---|---|
| A deadline of an hour | One run of that seed's worst eight hours: 19 of 685 jobs repeated work after a class, against 60 of 679, and 15.5 hours against 33.4. They stood still for 5 hours more. That is 0.02 points of a week, for which an owner's machine would be in use three times as long. Not kept. |
| Make the capture a copy on the host's disk | Not built. A delta would need its base there too. |
| **Move its pages to the file that captures overflow to** | Chosen. A delta can be sent from there as it is. |
| Send those with most at stake first | Not built. [The order by age](../saving-at-a-reclaim.md#what-a-reclaimed-host-does-for-others) could not be told from noise. |

**Fix.** After 15 minutes a capture that no other host has moves to the disk, and a directory in memory is freed. It then takes nothing of the owner's but lent disk, so it has no deadline. With no room it goes after 20 minutes, as before.
A job that is halted behind a save in flight is captured after 10 minutes all the same, since it would otherwise have nothing to move.

**Cost.** Such a host writes the capture once while its owner works, at idle priority. The week was not run again for this alone.

**Test.** `tests/host/test_host_reclaims.py`: a last capture that no peer has by the deadline is kept on the disk. `tests/host/test_last_captures.py` sends one from there.
