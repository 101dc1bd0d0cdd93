# 7604: calls got old `inputs` after a change behind a link, or through a mapping

State: fixed. Found by independent testing of connectors.

**Cause.** The look for changes did not follow links, though the upload does. A second write to a dirty mapped page moves no time.

**Fix.** It follows links, and hashes the files that the caller has mapped for writing.

**Cost.** Such a file is read at each `submit` or `map`.

**Test.** `test_a_call_gives_what_it_would_at_home`.
