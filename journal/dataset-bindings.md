# A job says which dataset it reads

**Problem.** A spec named only files, and the broker bound a job by whichever of today's datasets had them. That lost the binding of a dataset that had been replaced or removed (10301),
and applied bindings that the job had never named (10302). Only `submit` asked at all.

| Option | Verdict |
|---|---|
| Bind the upload | One upload has several names with several campuses, and the manual says that files are not bound. |
| The client copies the campuses into the spec | It misses a later binding, clients of 0.6.0, and colleagues' access. |
| Resolve the name at each submission | An open `Executor` would change versions between two calls, in silence. |
| Keep the names beside the spec | A session reads its uploads back from a job's spec, and would lose them. |
| **The bundle has the name, and the ledger keeps former datasets** | Chosen. |

`Bundle.dataset` is `OWNER/NAME`, or empty for files that the client has sent itself. Releases that do not know the field ignore it, and hosts are not sent it.
A dataset that is replaced or removed moves to the table `former-dataset`, and goes with its upload. So there is no moment at which the files can be named and their binding cannot.
A name that the ledger does not know is refused, which makes a waiting `submit` look it up again. `Admission._admit` asks for every job, reruns and resumes included.

A bundle with no name, as from a client of 0.6.0, cannot be told from an own copy. It is bound by all the user's own datasets with those files, or by the one that the job's `campuses` fit.
A colleague's dataset binds it only if the user has no upload of her own.

A colleague can name a former dataset only while one of her jobs has it, and never once she has left its group. Otherwise an owner could not take a dataset back.

A restore with no old ledger would unbind a dataset that was bound after the backup. So binding or unsharing the same files is logged as a revocation, which controllers keep.
It goes under the kind for a user's tokens, since earlier controllers keep no new kind, and earlier brokers pass over a user that they do not know.

**Cost.** A row for each former name, at most 16 to an upload. A rerun is refused if its dataset has since been bound more tightly, as it already was for a parent's results: the first run's readers would read it unbound.
A leader of 0.6.0 writes no former rows and drops the names. A later leader then refuses the name, or goes by the files.
