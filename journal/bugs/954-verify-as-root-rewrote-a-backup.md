# 954: `backup verify` as root locked the owner out of a backup in which a header had rotted

State: fixed.

**Found by** independent testing of the fix for 769.

**Cause.** Reading a vault mends it. A rescued segment is stored, which rewrites the format markers with mode 0600, and a log is replayed into new packs. 769 closed only one of these ways.
`restore` did the same to the backup, where it also leaves its note, and to each folder that it salvaged.

**Fix.** When root has run `verify`, `restore` or `take` on a backup, whatever is root's in the backup's own entries is given to the owner of its `pool` file, even after an error. Salvaged vaults are treated likewise.
The owner of the folder is not used, since that would hand the pool's keys to anyone in whose folder root had taken a backup.

**Weighed.** Reading as the owner fails where only root can reach the backup. A reader that writes nothing would lose 307's rescue. Having `write_file` copy the folder's owner would miss packs and logs, and reach jobs' folders.

**Wrong turn.** `take` first did this before it had checked that the folder was a backup, and for everything in the folder. A refused `take` into a folder with a user's entry named `pool`
gave that user all of root's files there, across mounts. Independent testing of this fix found it. Now `pool` must read as a backup's, and other entries, other mounts and files with a name elsewhere are left alone. Leaving all that had a second name was wrong too, as the vault links equal parts: their names inside the backup are now counted.

**Signals.** SIGTERM and SIGHUP end the command as Ctrl-C does. Nothing runs after SIGKILL or a power cut, so root now makes the backup's files with the owner's file-system ids, and keeps its own capabilities.
They count against the owner's quota from the start, and `backup merge` reads the backup twice. `test_root_leaves_nothing_of_its_own_even_if_it_is_killed` has all three signals. A real `take` that was killed in mid-copy left only the owner's files.
A salvaged folder is still given back at the end, by the restore that has to be repeated.
Independent testing of that found salvaged files in the new broker's vault with the backup's owner, as a thread had kept those ids. Such threads are now dropped.

**Tests.** `test_root_leaves_nothing_of_its_own_in_another_users_backup` and the two after it in `tests/server/test_backup_losses.py`.
