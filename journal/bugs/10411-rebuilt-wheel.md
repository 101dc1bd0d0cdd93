# 10411: a rebuilt wheel ran its old code

State: fixed. Found by independent testing of environments.

**Seen.** A wheel that an included file named was not looked at again, and in a folder with ` #` in its name no edit of `requirements.txt` was.

**Cause.** The cache's key came from a reader of our own, which guessed at the files that uv would read.

**Fix.** uv resolves the pip part at every submission, with the earlier versions as preferences, and a layer is known by the hash of its file. The earlier choice is reused only if uv cannot read an index, the text is the same and no local file has changed, and `submit` says so. conda's part is solved again unless it is all from conda-forge, bioconda or unchanged local files.

**Cost.** Each submission with pip packages asks their index again.

**Test.** `test_a_rebuilt_package_and_an_edited_file_are_noticed_wherever_they_are`.
