# The `promises-*` drills under snapshots

Most of them saved files, though snapshots are the default ([4702](bugs/4702-loosened-tests.md)). We ran 33 with `drills.run --snapshots` under the history checker, at 05785f5c, two at a time, on 32 cores with a load of 50 to 135.

Every check held in 31. With their seeds, they are hosts 234830, mayhem 982776, flips 663503, wipes 459223, resume 947819, rot 182893, stale 774844, decay 446031, last-copy 350715, neighbours 395646, holds 904526, servers 841731, deposed 35610, cut-off 756987, blackout 87903, one-broker 601139, bases 373777, large-copies 909051, memory 43495, broken-lab 251091, drafts 414772, signals 961650, full 121049, files 656737, vaults 571558, upkeep 766040, relays 318336, cold 667514, paced 619185, workflows 927256, machines 483254. In `last-copy` a job was rightly held, as the drill had wiped every copy.

- `silent` 860554: one save took 5.4 s after a controller lost power, at the highest load ([419](bugs/419-five-seconds-missed.md)).
- `restricted` 318555 was not judged. The witness died as it listed a rehearsal's folder that was being removed.

## The connectors

Thirty Snakefiles and thirty programs that were written from the manual alone were run again at a32c7407, after the fixes that they had led to.

| | At 8f17fac2 | After | Still different |
|---|---|---|---|
| The same folder as plain Snakemake, twice | 22 | 29 | One fails aloud, as it reads other rules' undeclared logs. |
| The same output as `ProcessPoolExecutor` | 16 | 27 | `initializer` is refused, files that a call writes stay in the job, and one passed its 240 s on the loaded cores. |
