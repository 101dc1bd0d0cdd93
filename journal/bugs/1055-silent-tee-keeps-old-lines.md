# 1055: a `tee` that is given nothing in a later start keeps the last round's lines

State: open. It is the rule of the manual's table, which [212](212-tee-doubles-and-empties.md) chose.

**Found by** independent testing of jobs for HTCondor. `checker | tee problems.txt; exit 85` still had round 1's problem in round 3, and `[ -s problems.txt ]` gave the wrong verdict.

**Why no rule can serve both.** `mesh | tee mesh.log; exit 85`, whose `mesh` finds its work done and prints nothing, makes the same calls, and the manual promises that it keeps its log.
Emptying after every exit that was not asked for would lose that log. Emptying only files that the script goes on to use fails too: `[ -s ]` leaves no trace, and a script that reads `mesh.log` at its end needs the old lines.

**Test.** An expected failure in `tests/runtime/test_logs.py`.
