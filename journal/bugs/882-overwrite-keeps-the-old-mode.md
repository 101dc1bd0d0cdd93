# 882: `fetch --overwrite` kept the mode of a file with the same content

State: a limit for some links that a glob matches. What is left is a [known issue](../../README.md#known-issues).

**Found by** independent testing of the clients, and shown on a local pool. A script that the job had made executable stayed at 644. A file with other content did get the new mode.

**Cause.** Only content decided whether a file was already in place.

**Fix.** When told to overwrite, another mode counts too. The file is replaced and not changed, so a hard link to it from elsewhere keeps its mode. Without `--overwrite` it is kept as before, or
a fetch could not be repeated on a disk that keeps no modes. A directory that is there keeps its own.

**Links into `/data`.** A declared result that was such a link succeeded, and dangled after `fetch`. The host now packs its target (`tests/cli/test_workflows.py`). Doing that for every link would bring home all the data behind the common `ln -s /data/ref ref`, so it must be named without a glob. We first spared only folders, and `*.fa` then charged each job of an array for the whole reference. The copy counts towards the quota.

**Cost.** On a disk that keeps no modes, `--overwrite` writes such files again.

**Test.** `tests/files/test_bundles.py`.

## Globs and VMs

A glob's links now have their content too. They stay bare only if the glob matches other files as well, and the link is to a folder or has its target's own name. That is a heuristic for an input that was put in place, whose content its user has.
A guest copies the content itself before it packs up, by the same rule (`files/linked_results.py`).

**Cost.** `ln -s /data/hg38.fa ref.fa` with the result `*.fa` brings the reference home for each job. In a VM the copy counts towards `disk`. A guest that is cut short, or that 0.5.0 started, still leaves bare links.

**Tests.** The last three of `tests/cli/test_workflows.py`, and the last of `tests/vm/test_vm_endings.py`.

## Attempt

That rule still leaves bare a link that was meant as a result and looks like an input, which is the expected failure. Copying more brought a whole reference home for each job, as independent testing found twice.

The two cases can be made to differ in names alone. `ln -s /data/ref ref; : >ref.log` with the result `ref*` puts an input in place, and the expected failure chooses one. The host sees the same links, files and pattern, so no rule on the host gets both right.
We built copying always. The expected failure then no longer failed, and the three tests in which an input is linked into place did.
It gives both their content, at the price of the whole reference for each job of an array, which passes its owner's quota and holds the jobs. A dangling link at least fails aloud when it is opened.
