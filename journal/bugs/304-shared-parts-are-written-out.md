# 304: a backup that verified did not restore, and new brokers filled up

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** One 24 MB file, submitted 20 times beside an edited script, took 25 MB on the broker and 480 MB in a restore or on a new broker.

**Cause.** Parts were shared by hard link only while an upload was offered. Catching up, backups and restores wrote each namespace's blobs afresh.

**Fix.** Sharing is now part of storing a blob (`vault/sharing.py`), so every path has it, in any order of arrival. The file that is linked to is read and checked first. Two arrivals of one part take turns.

**A design that was dropped.** A folder of links on disk would be an exact index, but it changes the format, and doubles any copy that is made without keeping links.

**Limits.** The index is in memory and holds 250,000 parts. After a restart, or past that many, a part may be stored once more. Catching up still sends a shared part once for each upload.

**Cost.** Up to about 100 MB of memory in a vault of a terabyte, by estimate.

**Test.** `test_a_part_that_arrives_for_many_uploads_is_stored_once_for_each_user` in `tests/vault/test_vault_damage.py`.
