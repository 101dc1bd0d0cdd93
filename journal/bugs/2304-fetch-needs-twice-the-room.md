# 2304: `fetch` needed twice the room, and left a hidden copy when it failed

State: fixed.

**Cause.** Parts were downloaded into a hidden folder, so that a broken fetch could resume, and stayed there until the last file was made.

**Fix** (`client/downloads.py`). Each part is deleted after its last reading. The room is checked before the download, and a full disk removes the hidden folder.
It stays only after an interruption, for the next fetch to go on from.

**Test.** In `tests/client/test_downloads.py`, 40 MB are fetched onto a disk of 48 MB, and one of 30 MB is left empty.
