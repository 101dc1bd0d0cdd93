# 1060: a read error that passed cost a broker its salvaged ledger

State: fixed.

**Found by** reading the code. A test then made one read of `salvaged` give EIO, and the file was deleted at the next vote, or written over by the next salvage.

**Cause.** `read_file` takes EIO for damage, and a damaged `salvaged` counts as an empty disk. It may be the only copy of some writes (921).

**Fix.** One that cannot be read when it is to be given up is renamed `set-aside-unread-*`. Once it can be read it is treated as any other set-aside ledger. For the cold start at hand it still counts as an empty disk.

**The other callers.** See 1140 for keys, 1141 for format markers, 1142 for a controller's memory and 1143 for a host's. The list of brokers is written afresh, as on a new disk.

**Cost.** If the error never passes, the file stays, and that broker collects no inputs (1061) until an administrator deletes it. Its log says so.

**Test.** `tests/server/test_unreadable_salvage.py`.
