# 4605: a rerun used the wrong inputs

State: fixed. Found by independent testing of sweeps.

**Seen.** Three ways, each ending in success. A file renamed in a folder given as `-i in/` was there under both names. `rerun --resume` went back to a checkpoint from before `rerun -i`. Once the mending rerun was removed, the next had the first inputs (2841).

**Cause.** New contents were laid over the old, and nothing recorded which inputs had come from which folder. The search for later runs looked only below the given id, only at runs with other inputs, and not at all with `--resume`.

**Fix.** One rule, in `broker/core/mending.py`: a task's latest run, among all that share its first, gives the inputs and limits. `--resume` refuses if that run's inputs differ. A rerun that is removed leaves its own reruns, and the fact that it was mended, to the run that lists it. A submission records its folders (`InputSource`), and `old_inputs.py` drops what came from one that is given again.

**Weighed.** Dropping all shared inputs when any folder is given would lose a script that was given by name. Sending every folder as an excerpt would change how all `-i .` jobs are cached. Recording the names to drop grows with the folder; the names to keep are few.

**Cost.** A job cannot be rerun twice at once, which 0.4.0 allowed. Brokers keep the paths of such folders. A rerun that keeps part of its shared inputs needs a host of this release. A job that 0.5.0 submitted has no record of its folders, so new contents are laid over the old. After a mending rerun is removed, `-i` is asked for even for tasks that it did not have.

**Test.** `tests/cli/test_sweeps.py`, from `test_a_rerun_has_no_file_that_was_taken_out_of_its_folder` on.
