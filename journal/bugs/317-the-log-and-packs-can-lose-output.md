# 317: the vault's log could be deleted before its packs were safe

State: fixed.

**Found by** a reading of the code. Each part was then shown by a test that fakes the disk's fault, and none on a failing disk.

| Part | Fix |
|---|---|
| A late sync through a new descriptor may not hear of a failed write-back. | After the sync, the pack's tail is dropped from the cache and read back. What is not there is appended again from the log. |
| An unreadable sector of the log was stepped over, and the file deleted. | The file is kept and tried again, and the whole file system is synced, since nobody knows which packs that sector covers. |
| A rotten repeat of a record hid the sound one. | A read that meets rot scans the pack again. |
| A backup or an audit could outlast the minute of history that etcd keeps. | `Gateway.snapshot` brings what it has read up to a later revision, from the keys and the changed values, and goes on. |

**Not changed.** Uploads that share a part by hard link still rot together, since they are one copy on one disk, as `docs/formats/vault.md` says. Each name is mended from another broker, and a rotten file is never linked to again. Storing them apart is what made backups fail to restore (304).

**Limit.** The catch-up itself, which reads only keys and changes, must fit in etcd's minute. One stall failed the backup, so it now gets five tries (`test_a_read_that_outlasts_etcds_history_still_shows_one_moment`).

**Cost.** Small output is read from the disk once, about a minute after it was written.

**Tests.** Three in `tests/vault/test_vault_damage.py`, and the first in `tests/server/test_ledger_disks.py`.
