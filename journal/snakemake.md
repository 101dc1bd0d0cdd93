# The Snakemake plugin

## The problem

Snakemake's generic cluster executor needs a shared file system. A prototype of 30 lines ran 102 jobs by sending each its Snakefile and inputs.
But every job evaluates the Snakefile again, and real ones read sample sheets, import helpers and call `glob_wildcards`. Nothing declares those files.
A missing sheet fails loudly. A missing *name* does not: `len(SAMPLES)` is just smaller in the job.

## What a job gets

| Option | Verdict |
|---|---|
| Snakemake's own list of sources | Outside git it lacks sheets and helpers, and it never has the names. |
| The whole project | Every job would get every sample. |
| Run `shell` rules without Snakemake | Quicker, but `run` and `script` rules need the other way too. |
| That list, and whatever the Snakefile was seen to open, list or look for | Chosen, and the only one built. |

An audit hook sees opens and listings. `os.stat` raises no event, so it is wrapped. A name that was not opened becomes a hole of the file's size that cannot be read, so a rule that uses an undeclared file fails. The host now [watches those](unsent-files.md).

A wrong guess: that a frame with the Snakefile's globals is the Snakefile's. Those are the globals of `snakemake.workflow`, so all that Snakemake read counted too. It checksums a job's inputs when the job ends, and every later job was sent them.
An open now counts only under the Snakefile's own code, a rule's function or the loading of a source.

Jobs get the environment that Snakemake runs in. If its Python cannot travel, as with pyenv's, its packages go alone and run with the host's Python of that version.

## A run that is cut off

Closing the terminal left jobs running, and the next run repeated them. Cancelling on `SIGHUP` would throw their hours away, and does nothing for a power cut.
So each job has a note in `.snakemake/tidepool`, by its outputs, and a digest of its command, values and sent files in its variables. The next run takes over a job whose digest is the same, and removes any other.

It first knew a file by its size, inode and modification time. A file that was rewritten with all three kept, as by `cp -p` between two files from one archive, then gave the old job's answer in five rules of five. The change time now counts too.

The digest leaves out the environment's files, which change as Python compiles them, and which Snakemake does not track either. A rule that uses a set of texts has another digest in each process, and runs again. The first run's cancelled job of uploads stays until the pool drops it.

## Storage plugins

Jobs have no network, so the submitter retrieves inputs and stores outputs, and the job's Snakemake takes each for its local copy. Merely making `is_storage` false broke Snakemake's own assertions. The `http` and `fs` plugins ran on a pool, and `fs` as the default provider too. Local copies stay in `.snakemake/storage`.

## What failed

- Snakemake starts its status thread before the plugin's `__post_init__`. The thread died, and the workflow hung.
- With nothing to be done, it makes an executor and never shuts it down, which left the uploads in the pool. They now wait for the first job.
- From an ordinary installation every job failed, though the tests passed ([2581](bugs/2581-guest-hides-the-client.md)).
- Its default disk for a rule with no inputs is 50 GB. That one value is taken as "not stated".

## Evidence

`python -m drills.batches snakemake` runs 101 jobs on three hosts, and checks the gathered answer.

| Seed | The venv's Python | Load on 32 cores at the end | Busy hosts and leaders killed | Seconds |
|---|---|---|---|---|
| 731737 | Debian's | 23 | 5 and 2 | 124 |
| 128542 | pyenv's | 40 | 7 and 4 | 176 |
| 820073, on three shared cores | Debian's | 40 | 8 and 4 | 249 |
| 753959, with the host's watch, on four cores that tests shared | pyenv's | 41 | 11 and 6 | 305 |

The example also ran in a default container of Debian 12, from a venv of Debian 12's Python. In one of Debian 13 that venv finds no Snakemake, and the error says how to opt out.

## Left

- What a Snakefile reads through a native library, or by a program whose command does not name it, is not sent. Such a file must be declared, or tracked by git.
- Files pass through the user's machine, since Snakemake decides what to run from its own disk.
- A rule's own `conda` or `container` under `--sdm` is refused.
