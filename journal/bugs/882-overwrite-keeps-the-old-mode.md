# 882: `fetch --overwrite` kept the mode of a file with the same content

State: fixed.

**Found by** independent testing of the clients, and shown on a local pool. A script that the job had made executable stayed at 644. A file with other content did get the new mode.

**Cause.** Only content decided whether a file was already in place.

**Fix.** When told to overwrite, another mode counts too. The file is replaced and not changed, so a hard link to it from elsewhere keeps its mode. Without `--overwrite` it is kept as before, or
a fetch could not be repeated on a disk that keeps no modes. A directory that is there keeps its own.

**Looked at with it, and left.** A declared result that is a link into `/data` succeeds, and dangles after `fetch`. That is meant: the vault's format says that no link is followed out of the directory,
and the data is the user's own upload. The page on jobs now says so too.

**Cost.** On a disk that keeps no modes, `--overwrite` writes such files again.

**Test.** `tests/files/test_bundles.py`.
