# 2842: an image could fill the disk of whoever submitted it

State: fixed.

**Cause.** Nothing limited what skopeo, umoci, unsquashfs or our own decompression wrote.

**Fix.** The disk's free bytes and inodes are read every 20 ms while they run, and the tool is killed at a limit (`client/containers/room.py`). Other programs' writes meanwhile count too.

| Also weighed, not built | Why not |
|---|---|
| Add up the layers' headers first | Skopeo has already written the layers by then, and a second parser may disagree with umoci's. |
| `RLIMIT_FSIZE` | It bounds one file. |
| Walk the folder | An image can make folders that cannot be read. |

**Left.** Python's `tarfile` reads an archive's extended header into memory whole, whatever its size.

**Test.** `tests/containers/test_images.py`, on a small tmpfs.
