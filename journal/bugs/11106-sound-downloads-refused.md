# 11106: two kinds of sound download were refused

State: fixed. Found by an independent check of the fix of 10402.

**Seen.** A redirect to a script that labels its table as a page, and a slow export that is dated at its start.

**Cause.** A redirect's page was judged by its label alone. An answer counted as made for its request only if it was under a second old.

**Fix.** A page must also begin as markup. The time that the server took is allowed for.

**Cost.** A download whose time of modification differs between requests starts again at each break, even under one `ETag`, so on a link that always breaks it fails.

**Test.** `test_a_scripts_export_is_a_file_however_it_is_labelled_and_dated`.
