# The broker's core

## The problem
One process decides for 20,000 hosts, 10,000 running jobs and 1,000,000 queued ones. It may die between any two writes,
and etcd takes about 500 keys in one. The simulators run the same code through millions of saves.

## Choices
The options in this table were weighed by argument. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Memory and the ledger | Change memory after the commit: each step then waits for the one before. Undo after a failed write: a second path through every index. | Change memory at once, hold every answer until the write is durable, and throw the core away if a write is lost. The only recovery is the start-up path. |
| An array | A record for each job: 200 transactions for 100,000, and a crash leaves half of them. | One submission stands for every job that has no record yet. |
| Holding or cancelling an array | Record by record: a crash leaves it half cancelled. A flag that overrides records: a second place where an epoch closes. | The first write names the sweep, and a new leader finishes it before it answers anything. |
| Running failures again | Reopening the record: hosts and the vault delete on the word "final", so that must never be taken back. | A new submission, with a bitmap of the task numbers. |
| History | In the record: every save would rewrite it. A key for each instance: removing a job would not be one write. | One key a job, with the first instance and the latest 499. |
| A ledger that went back in time | Comparing sequences: a busy old ledger soon passes the stamp. | Each term's last sequence is kept, and terms are random. |
| Dropping inputs | Mark, delete, unmark: a paused broker's late delete can hit a new upload of the same files. | Each upload has a number that is never reused, so "dropped" is true for ever. |

## Figures
The core alone, with no I/O: 20,000 hosts, 301 users, 10,000 running and 1,000,000 jobs, on one core of a busy shared
AMD EPYC machine with Python 3.11. Ranges are over three runs.

| Step | Time |
|---|---|
| A save, alone in its batch | 22 to 35 µs |
| A claim, with its history | 27 to 41 µs |
| A submission with a key (two runs) | 27 to 38 µs |
| An array of 100,000 | 0.4 to 0.5 ms |
| Why a job waits, with 20,000 free hosts to count | 2 to 5 ms |

| The million jobs are | Start from the ledger | Peak memory, with the ledger's copy |
|---|---|---|
| 901 arrays (one run) | 0.6 s | 92 MB |
| 900,000 submissions and one array (two runs) | 12 to 15 s | 1.2 to 1.4 GB |

So a failover took far more than 5 s when a million jobs were submitted one by one. A profile shows no single cost, only
about 25 calls for each submission. The remedy was to [pack dormant jobs](control-plane-scale.md#a-new-leaders-start).

## Wrong guesses
- *Jobs that only sit in the queue cost no time.* A full pass of Python's cycle collector over 900,000 submissions took
  2.3 s, and a controller gives a broker up after 2 s. Submissions hold no cycles, so they are now hidden from the
  collector, and a pass takes 0.33 s.
- *`faults` is enough to tell a kill on a second host.* It also lists failed starts, so one broken host and one kill would
  have failed a job. The history says which faults were kills.
- *Correcting a controller's note is kinder than refusing it.* The controller would see that the record still differs, and
  send the note again without end. A note that changes nothing is refused, and a refusal makes the controller rest.

## How it is checked
After every step of a test, a second core is built from the ledger and must equal the live one, indexes included. Changes to
a large array are cut off after each batch. Nine checks were removed one at a time (epoch, second lab, runner as holder,
chain of receipts, origin, version, generation, unfinished sweeps, per-term stamps), and the tests caught each.
