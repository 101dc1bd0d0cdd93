# Stranding at class changes

**The problem.** The target is one stranded restore in 1,000, and three simulated days had 8 in 3,347. It is no accident. A tenth of
the labs lose 60% of their hosts, so a job that has lost its runner loses both holders with a chance of about 2.2 in 1,000.

Counting strandings is too noisy to choose by: a day has three. So just before each bell we worked out, for every job, the chance that
all its copies would go given where they then were, with the reference pool's 64 labs. The figures are simulated, on `small.toml` with
bells from the first hour, seed 2, over three bells.

| Design | Risk in 1,000 | Age of saved work at the bell |
|---|--:|--:|
| Two holders | 2.08 | 76 s |
| A third holder for the last two intervals | Not measured so. It stranded 4 of 1,132 against 6 of 1,130. | |
| A third lab gets a base during the hour, and the difference at the end | 1.32 | 89 s |
| **The runner and both holders each pass a copy to a neighbour** | **0.67** | 77 s |

**Why a third lab fails.** Every job saves just before the bell, so that is when the lab links are fullest. In the first design 1,500
first copies of 3 GB had three minutes. In the second the bases did arrive, and a listing at the bell showed half the differences still
queued behind the saves. Putting them ahead would make every job save earlier, and so redo more, to spare one job in 500 a wait.
It ran as `python -m experiments.policies third-lab`, on the controller of 0.3.0 (21a54f8).

**Our wrong guess** was that a copy is worth little in a lab that already has one. That is so for a power-off. But a class takes only
60% of a lab, so each neighbour cuts the risk by 40%, and three cut it to a fifth in theory. They cross no lab link, and so work for heavy
writers and on thin links too. A neighbour also makes a cheap replacement when its holder goes, as it has a base.

**Limits.** The first bell that a controller ever sees is a surprise. Each neighbour writes a first copy and two or three deltas an hour.
