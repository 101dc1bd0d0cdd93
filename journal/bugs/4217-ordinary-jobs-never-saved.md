# 4217: Ordinary jobs were never saved

State: partly fixed.

Found by independent testing of snapshots. A watch was sought only by name and by the device that stat shows, which misses a deleted log and all of btrfs. Deleted files that the job holds now count, and on btrfs a watch of our own is compared by its handle. An inherited event loop is fixed with 4106. Still open: a finished TCP socket, and a UDP socket with an unread error, are declined. Untried plan: process 1 replays the ending on the restored socket.

Test: "watches on deleted files, and on a link" in tests/snapshot/test_shared_state.py.
