# Converting HTCondor's and Slurm's files

## The problem

Both gave "not valid TOML". Run as a command, an sbatch script succeeded with every `#SBATCH` line ignored. A converter is worse than none if it quietly changes what a job is given.

## HTCondor

Replacing `$(x)` with `{x}` is wrong in common cases. HTCondor substitutes before it splits arguments, so one value can be two words. A file may also have several `queue` lines, or call `$Fn()` and `$INT()`.

So each job is worked out in full, and a sweep is then sought that gives exactly those jobs. The plain substitution is only the first guess, and each word of it is checked against every job. A word that fails gets a column of its own.

The command prints one file, and HTCondor's lists have no header. So `each` may now hold the rows themselves. Writing a CSV file beside the source was the alternative, but would surprise in a command that prints.

## Slurm

The script stays as it is, and gets those of Slurm's variables that have a meaning here. Its inputs are the files and folders beside it that it names.
That is a guess, as is the search for `module`, `srun` and shared paths in its body. Directives are not guessed at: any that is not carried over is named.

## Evidence

The tests run each converted job, and compare the words that it gets. The expected words were not checked against HTCondor or Slurm themselves.

Excerpts of ten public files of each kind showed two gaps in the first version: `transfer_output_files = ""` passed in silence, and `SLURM_ARRAY_JOB_ID` was not set.

Each example was also saved in 23 other ways, such as with Windows line ends. Only the empty file was refused. Terminal colour codes around a comment ended a script's directives, as any command would.

## Left

`if`, `include` and `queue from COMMAND |` are refused with their line. So are jobs that differ in their number of files, and rows that pass a job file's 1 MB.
