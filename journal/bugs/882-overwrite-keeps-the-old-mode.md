# 882: `fetch --overwrite` kept the mode of a file with the same content

State: fixed.

**Found by** independent testing of the clients, and shown on a local pool. A script that the job had made executable stayed at 644. A file with other content did get the new mode.

**Cause.** Only content decided whether a file was already in place.

**Fix.** When told to overwrite, another mode counts too. The file is replaced and not changed, so a hard link to it from elsewhere keeps its mode. Without `--overwrite` it is kept as before, or
a fetch could not be repeated on a disk that keeps no modes. A directory that is there keeps its own.

**Links into `/data`.** A declared result that was such a link succeeded, and dangled after `fetch`. The host now packs its target (`tests/cli/test_workflows.py`). Doing that for every link would bring home all the data behind the common `ln -s /data/ref ref`, so it must be named without a glob. We first spared only folders, and `*.fa` then charged each job of an array for the whole reference. The copy counts towards the quota. It is still open for a VM, whose drives the host never opens.

**Cost.** On a disk that keeps no modes, `--overwrite` writes such files again.

**Test.** `tests/files/test_bundles.py`.
