# 206: a link among inputs led to an unrelated file, or to none

State: fixed.

**Found by.** Independent testing of the clients. `case1/params.txt -> ../params.txt` read another input of that name, and a link in `data`
to a folder called `data` dangled.

**Cause.** A relative link stayed a link if its target's name existed among what was sent. Files were compared only behind a link that had
already been replaced. But every input is moved, to the top of the job's directory.

**Fix.** A link stays only if the very inode that it leads to here is sent under that path. Otherwise its target takes its place. Identities
are noted before an environment's files are rewritten, and for each of several folders that merge. Data is mounted under another name than
its bundle has, so no link may go through that name.

**Results.** A link to `/work/...` is made relative, and a link to an unchanged input brings it, as the manual says.

**Wrong turns.** Comparing with the chosen entry's inode replaced every link to a rewritten file of an environment, and refused `..` in a
folder whose contents were sent.

**Cost.** A link to the parent of an input is now refused, as the manual always said, unless all of that folder is sent. Inputs behind a
link among results count towards the quota again. Links among results to `/data` or `/software` still lead nowhere on the user's machine.

**Test.** `tests/files/test_links_in_bundles.py`.
