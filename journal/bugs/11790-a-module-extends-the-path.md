# 11790: a module that added `lib/..` to the path failed calls

State: fixed before any release. It came with the fix of [11028](11028-files-beside-a-module.md).

**Found by** independent testing of the clients' fixes.

**Seen.** A call that reached `importlib.metadata`, as scikit-learn does, raised "The job has no" the project's folder.

**Cause.** A look at a folder on `sys.path` is allowed, but a normalised path was compared with entries that were not.

**Fix.** Both are normalised.

**Test.** `test_a_call_gives_what_it_would_at_home[module that extends the path]`.
