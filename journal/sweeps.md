# Sweeps: one job for each row

## The problem

A trial of 0.4.0 with a table of 200 rows lost no job, but every job was sent every row's file. With 300 MB of them it took 81 s, against 37 s with 50 MB.
Failures could not be rerun with mended inputs, and results landed in folders named by number.

## Where the rows live

Only the last option was built. The others were ruled out by their limits, and were not measured.

| Option | Verdict |
|---|---|
| A submission for each row | It works in 0.4.0, but gives 10,000 ids and 10,000 uploads, and `wait`, `fetch` and `rerun` take one id. |
| The rows in the spec | A spec is at most 128 KB, and goes to a controller with each job. That is 13 bytes a row at 10,000. |
| The table as an upload, in pages of 250 rows | Chosen. The ledger holds one digest, however many rows there are. A host fetches its job's page and fills in the spec. `status` reads pages from the vault. |

The rows' files are one upload for each templated input, cut so that a part ends with the file that brings it to 512 KB. A host fetches the index and only its row's parts.
An entry is named by the hash of its path, so rows that name the same file share it. A rerun's inputs are a further upload that is laid over the first, so nothing else is sent again.

## Reading the table

Values stay text: `007` and `1.50` reach the job as typed. The header and the separator are those that give most of the columns that the job names, which also skips a title.
Only UTF-8 is read, and another encoding is refused with the name of the right menu entry.

We read 116 machine-made variants of a CSV and a TSV file, and 25 of a job file. A row of units and a row of totals each became a job without a word, and so did a number with a space for its thousands.
None can be refused, since any may be meant. They now get a warning with their line, as do a skipped title and a formula's error. A header in other capitals is refused, with the right spelling.

## Ten thousand rows

`python -m drills.batches sweep`: 10,000 rows with a random file of 10 KB each and two tiny results, on three brokers and six hosts, with a kill every 15 s or so.
The machine has 32 cores, and was shared with much other work. So these runs cannot be compared closely, and the load average is given with each.

| Seed 388527, one run each | Submit (target 10 s) | Run | Fetch (target 30 s) | Gather |
|---|---|---|---|---|
| A request for each job's results | **11.6 s** (load 49) | 832 s (115) | **111.5 s** (83) | [Did not start](workflows.md#what-failed) |
| 200 jobs to a request, unpacked on one thread | **17.4 s** (232) | 1,185 s (134) | 24.1 s (142) | 35.7 s (151) |

The second run lost 43 busy hosts and 22 leaders, and all 10,000 answers were right. Its two changes were not timed apart.

Submitting missed its target in every run. Three more, on fresh pools with no kills, took 16.1, 12.9 and 24.5 s at a load of about 100. The command itself used 3.5 to 3.6 s of CPU in each.

Those misses were the machine's load, so nothing was tuned. The client and the whole pool were next pinned to three cores that no other work used, with the disk still shared:

| | Submit | Fetch |
|---|---|---|
| The drill, seed 420301: 43 hosts and 22 leaders killed, and all 10,000 answers right | 7.7 s | **35.5 s**, while a Snakemake run on a second pool shared those cores |
| Three submissions of new files to one broker; three more fetches from the drill's pool, as kills went on | 5.0, 4.4 and 4.0 s | 14.6, 11.5 and 14.2 s |

The command itself used 3.2 s of CPU to submit, and 7 s to fetch. A fetch spends 1 s on requests and 3 s on its one sync, and the rest making 10,000 folders' files.
That drill's gathering job took 90 s.

## Wrong guesses

- A request for each job's results, eight at a time, was thought to be enough.
- A value went into `results` as it stood, so a sample called `a[1]` or `*` was a glob. It is now escaped there.
- Every test's sweep had input files, which hid [2480](bugs/2480-sweep-without-inputs-never-starts.md).
