# Executor compares, and does not mend

## The problem

A job imports the user's modules again, and then needs the state that they have at home. 0.5.1 mended that state part by part. Each repair bred another, and seven known wrong answers were left (7603, 7606, 7614, 8501, 8504, 8505 and 8506).

## Options

We wrote 20 programs that follow the manual and change their modules' state, and six from those bugs. They are no sample of users' programs.

| | Ordinary: right, loud, wrong | Bugs: right, loud, wrong |
|---|---|---|
| Promise what `spawn` does: a fresh import | 7, 0, 13 | 1, 0, 5 |
| loky | 6, 0, 14 | 1, 0, 5 |
| Mend by parts, as 0.5.1 did | 19, 1, 0 | 0, 0, 6 |
| **Compare** | 18, 2, 0 | 2, 4, 0 |

Home and job take the same digest of each variable. An equal one is left alone, and one that differs is sent whole. If it cannot be pickled, or something else still holds the old value, the call fails and names it.

## What the first version missed

- **State inside compiled objects.** An object that could not be pickled was compared by what it refers to, so a hash that had been fed at home passed for a fresh one. A compiled type is now equal only if `unpicklable.py` knows how to read it. Any other fails the calls that use it.
- **A generator that a late import seeds** gave every call the same numbers. We could have given each call its own stream, but a lone call would then differ from the plain one. The job cannot tell a seeded generator from another, and the caller can: two calls report that they drew from one state, and the second fails. A call that seeds it first is left alone.
- **A fork does not keep calls apart.** They shared files, the offsets of open files and the first call's version of a reloaded module, and lacked an import's threads. New files are now removed and open ones put back. Where that cannot be exact, the job hands the other calls back.
- **Without bytecode, as in many images, a module written in a notebook was refused for good.** A finder now notes each file as it is imported.

We then tried 34 further programs: 24 that should be right, with NumPy, SciPy, pandas, scikit-learn, Matplotlib, joblib, logging, dataclasses, enums, caches, regexes, ctypes and SQLite, and the rest with hidden state. None was wrong, and two of the first kind are loud (below). They found these faults first:

- Counting references said that a data frame was still held, when its holder was being replaced too. A `KDTree` hides its reference from the collector, so the other old values are now really freed before the count is repeated.
- A dataclass's fields and an enum's values held old objects. They are now compared as variables.
- The digest of a structured array with objects never ended.

## What users lose

**Programs that were right and now fail, with the variable's name:**

- A connection that a module opened lazily at home, a database in memory that was changed there, or settings that hold an open file, if the call uses that variable.
- A compiled object that cannot be pickled and is not listed, such as a `zlib` stream, even if it is untouched.
- A changed variable that a library holds fails every call. We met a module-level Matplotlib figure that was drawn on, and a `slots=True` dataclass whose default object differs between imports.

**Time.** Seconds on four slots and four cores, with an executor's start and end, in three alternate runs at a machine load of 17 to 39:

| | 0.5.1 | Now |
|---|---|---|
| One call | 0.9 | 0.9 |
| `map` of 10,000 empty calls | 6.3, 6.4, 7.0 | 17.8, 20.6, 24.4 |
| 1,000 `submit`s | 3.0, 3.5, 3.6 | 6.7, 8.3, 8.4 |
| One call, whose module holds 1.1 million values | 2.4, 2.6, 3.0 | 1.7, 2.3, 2.6 |

Two further runs of the `map` took 26 and 48 s, the last beside other work. The first version took 49 s on an earlier day. In a job a call costs 6.1 ms at the median, where a bare fork and wait cost 3.0.
A package that only the call imports is imported for each call. Calls that change an input, or whose modules start a thread, get a job each.

Those runs allowed 1,000 calls in a batch, and **that was a mistake.** A call that goes alone shows no fork, so all 1,000 calls of `drills.batches map` went into one job, which the drill kept killing. Its rounds took 14.5 to 35.1 s, past its limit of 30. A batch now has 150 calls at most. With the same seed the drill then passed, through the kills of 21 busy hosts and 10 leaders, in rounds of 12.5 to 18.5 s on four cores. The `map` of 10,000 took 30 s in one run, at a load of 47.

The code grew from 1,934 lines to about 2,650.

## Small calls

A fork for each call had made `map` six times slower than in 0.5.1. A call cost 670 page faults, at 5 µs each in a VM, and a bare fork of Python 90.

| Change | Faults a call | 10,000 squares, on three slots of three busy cores |
|---|--:|--:|
| Before | 670 | 37.4, 38.1 s |
| A fork skips the hooks of `threading`, `logging` and `random`, which the call gets back for its own forks | 590 | |
| A number or a text is pickled plainly, and an outcome is a bare tuple | 490 | |
| With those, a batch may have an eighth of the backlog, and not only 150 calls | | 24.8, 25.2 s |
| **A call that provably changes nothing is not forked** | None | 8.0, 8.4 s |
| 0.5.1, in turn with those | | 5.2 to 6.2 s |

The proof is in `job/purity.py`. All that the function reaches must be immutable, its code may name only listed built-ins and attributes, and its arguments must be new, built-in data. Whatever it does not know is forked.
**So a call that uses numpy or a module's list still costs the 25 s.** Its faults are spread evenly: 215 for a fork that does nothing, and 40 to 100 for each of six steps.
Comparing the process's state after a call was ruled out, as libraries' state cannot be read. A raw `fork` through `ctypes` had 20 faults fewer, but would skip the hooks by which libraries renew their ids.
For the same reason, Python's hooks now stay if a library has any of its own: the first version dropped the `acquire` of a lock that such a hook releases.
`drills.batches map` passed, through the kills of 19 busy hosts and 10 leaders.

## What a second reader found in the forks

- **Only Python's threads were counted.** Where an import had started a native one, the forks lacked it. A module that served its calls from such a thread gave 11 wrong answers of 12, and one that had used Polars hung until its batch overran. `/proc` is now counted, after a trial fork, as OpenBLAS ends its threads when it sees one. Only jemalloc's is passed over, or every import of pandas with PyArrow would cost a job for each call. Importing Polars does cost that.
- **What a call printed from C was lost,** in 11 calls of 12, as a fork's `_exit` flushes nothing. C's streams are now flushed.
- No way was found to make a call that the proof takes for pure change another.

## Left

- The state of installed libraries is not compared, beyond the settings that the manual lists. An object that can be pickled is taken to be what its pickle says.
- PyTorch's generator has a stream for each call, but that was never run.
- A job could see its folder at the caller's path, which would end 7610's absolute inputs. But an input lands under its base name, so the paths would still differ, and a search of a folder that was not sent would find nothing where it now fails.
