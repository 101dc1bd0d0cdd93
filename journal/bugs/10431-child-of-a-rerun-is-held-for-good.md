# 10431: a child of a rerun stayed held for good

State: fixed.

**Found by** independent testing of workflows. One job of an array was rerun alone, and failed again. The whole array was then mended. A job that waited for the lone rerun stayed held, and the `rerun` that it advised was refused.

**Cause.** A rerun was listed in one submission only, though its jobs can come from several. A parent looks only at the reruns that are listed below it.

**Fix.** It is listed in the last run of each of its jobs, [however it is made](11125-child-is-held-after-a-resume.md). A parent therefore counts only the tasks that it shares with a rerun.

The other way was for a parent to search all the runs that share its first. That needs no more writes, but the path between two runs would break when the first is removed.

**Cost.** One more write for each such run. A broker of 0.6.0 that leads in mid-upgrade may hold such a child for another job's failure, until an upgraded one leads. The fault simulation's own account of reruns had to learn the same rule.

**Test.** `tests/broker_core/test_core_reruns.py`.
