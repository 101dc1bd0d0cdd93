# 816: a declared result that was a dangling link passed for present

State: fixed.

**Found by.** Independent testing of the clients. `best.pt` named a pruned file, the job succeeded, and its real files were dropped.

**Cause.** Only a link into scratch counted as missing.

**Fix.** So does one that leads nowhere. The job fails, and all that it made is kept. The manual now says that a folder with such a link
inside is still present.

**Cost.** None.

**Test.** `tests/files/test_links_in_bundles.py::test_a_declared_link_that_leads_nowhere_is_missing`.
