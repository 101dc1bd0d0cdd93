# 4204: A restore hides locales that both hosts have

State: fixed.

**Found by** independent testing of jobs' software. A script set `LC_ALL` itself, and `sort` changed its order after a move. The job succeeded.

**Cause.** Of a host with over 32 MB of locales, only those that the job's variables name travel. If the next host differed in any of those, the travelled ones were mounted over all of its own.

**Fix.** The snapshot also lists the paths of the locales that stayed behind. The next host adds its own files of those paths to the folder that the job sees, and its archive if it lacks some of them. The list is handed on from host to host. A snapshot of 0.5.0 has no list, and gets all that would not have travelled from the new host.

**Rejected.** Letting all travel would add the whole of `locales-all` to every job's first snapshot.

**Test.** `tests/snapshot/test_unlike_hosts.py`.

**Cost and limits.** Between such unlike hosts, a restore copies those locales on the local disk. A locale that did not travel is the new host's version, or missing if that has none, like any other file of the host that is opened later (bug 2301).
