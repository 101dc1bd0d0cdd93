# 1029: on XFS a job was held for disk that it did not use

State: fixed.

**Found by** independent testing of the core. A job with 200 MB of files and a `disk` of 260 MB copied its state with `cp`, and then wrote over it.

**Cause.** The copy shares its blocks. New ones are set aside for each write, and until that reaches the disk the file's count of blocks has both. Only blocks past a file's end were excused.

**Fix.** On XFS, so are blocks beyond the file's size, within the same bound of three times its own. A file that is mostly holes still counted twice, until its extents were taken in place of its size.

**Test.** The second and third of `tests/acceptance/test_file_systems.py`.
