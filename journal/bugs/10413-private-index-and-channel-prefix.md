# 10413: `submit` failed for an index with a password, and for `channel::package` behind a mirror

State: fixed. Found by independent testing of environments.

**Seen.** 401 from the index, and a request to anaconda.org from a site that has no way there.

**Cause.** uv leaves passwords out of what it chooses, and we download the files. rattler reads a channel before a name without our alias.

**Fix.** A download takes the password of the nearest address on the same server, from the file or uv's variables. No password is kept in the cache. The channel is put behind the alias.

**Test.** `test_the_files_own_index_is_used_with_its_password` and `test_a_channel_before_a_package_is_at_the_mirror`.
