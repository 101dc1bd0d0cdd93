# 2844: the client called on Linux when it fetched many results

State: fixed, but tried only with the system's name and calls replaced. Nothing has run on macOS.

**Found by** reading, and by `mypy --platform darwin`. A fetch of over 200 files or jobs ended in `syncfs`, and unpacking an image used `O_PATH`.

**Fix.** Other systems call `sync`. They are refused an image that must be unpacked, since a Mac's usual disk takes `a` and `A` for one name and would spoil it unseen.

**Test.** `tests/cli/test_sweeps.py` and `tests/containers/test_images.py`.

**It came back (9301).** A later fix read `os.O_PATH` on import, and no test deleted that name. `tests/cli/test_other_systems.py` now does. See [other systems](../other-systems.md).
