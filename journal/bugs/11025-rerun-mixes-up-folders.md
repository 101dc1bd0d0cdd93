# 11025: a rerun mixed up folders that share a name

State: fixed, but for reruns by a client of 0.6.0. Found by independent testing of reruns.

**Seen.** Two inputs each had a `conf`. A rerun with one of them kept a file that had been deleted from it, or lost the other's files, and succeeded.

**Cause.** A job's shared inputs are one bundle, of which it records only the top-level names that each input gave. A folder that is given by name replaces all below that name.

**First fix.** Such a rerun was refused, though the manual says that it works.

**Fix.** Inputs that fill one folder together are each sent as an excerpt with its own bundle, which hosts of 0.6.0 already merge. A rerun drops the bundle of the input that is given again, and lays the new one beside the others. That covers a row's own folder too.

**Not chosen.** Recording every path of such folders: hosts of 0.6.0 would take them for top-level names and drop the inputs, and the record has room for only 16 KB.

**Cost.** Such inputs are walked twice, so that a clash is still found before anything is sent. Placement does not favour hosts that have them. A link from one of them into another input is copied with a warning. A keyed submission of them by 0.6.0 may not be recognised when a newer client repeats it.

**Limits.** A rerun that names the merged folder by a path that the job was not given, such as `code/conf` for `code/`, is refused, and says to give it as before.

**Jobs from a client of 0.6.0** have one bundle, and no record of which file came from where, so nothing can take their folders apart. The pool no longer guesses.

- Two folders' contents that share a name show in the record. One of them alone is refused, and both together work.
- Two folders that were given by one name look like a single one. The broker asks, and the client compares the job's list of files with the new folder's. If none would be dropped the rerun is right either way, and goes on. Otherwise it is refused. For that a user may read any upload of her own, and no longer only fetched ones.

That also refuses such a job's only `conf` once a file has been deleted from it. A client of 0.6.0 does not say that an input is a folder, so its own rerun of such a job by name still replaces all of that name, as its manual says. Its request is the same as for a mended file or an only folder, so the broker could refuse it only with those. `test_an_older_clients_own_rerun_keeps_the_other_folder_of_that_name` is an expected failure.

**Tests.** `test_a_rerun_does_not_mix_up_folders_that_share_a_name` and the seven after it, in `tests/cli/test_sweeps.py`. The expected failure for 0.6.0 only switched off part of today's client. Two tests that send 0.6.0's record have replaced it.
