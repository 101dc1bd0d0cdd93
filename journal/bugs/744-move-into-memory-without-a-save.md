# 744: a move into memory stopped a job whose checkpoint was not saved

State: fixed.

**Found by** an independent record of clients' requests. With the other labs off, a healthy job was stopped with 68 s unsaved and then stranded. In a pool of one lab it started again from its inputs.

**Cause.** The host took a record that named its capture as the draft for leave to stop. But the controller also writes a draft only to use up a number, with no copy
anywhere. The same line took a drafted end for a saved one, so an end whose holders had lost its base was never saved.

**Fix.** Only a save lets it stop. Such captures are marked `must_be_saved`, so that they do not stay drafts. If the first is not saved, later ones come at the usual
interval, and not at every safe point. An end that was only drafted is captured again, whole.

**Cost.** `Proposal` has a new field. Under an older controller a job with drafts may stay on the disk.

**Test.** `tests/site/test_site_moves_into_memory.py`.
