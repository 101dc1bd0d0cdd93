# 1141: a read error gave a later release's folder our format version

State: partly fixed.

**Found by** reading the code for others like 1060, and shown by a test. It needs a downgrade, and no later release exists yet.

**Cause.** A marker that cannot be read counts as damaged, and was written afresh. So a folder of a later version was never refused again, and that version would later have taken it for an old one.
An error in `format.again` was enough where the versions differ by one bit.

**Fix.** While neither marker gives the version and one has a read error, neither is written. The next start that can read them refuses the folder.

**Cost.** If the error never passes, each start reports damage until `format.again` is deleted. The log says so.

**Still open.** For that one run the folder is opened as ours, as it is when both markers are garbled. Refusing it was weighed, and not built: a read error that lasts would then stop a node (1028),
and a cold start must need no help when one disk is unreadable.

**Tests.** Three in `tests/host/test_unreadable_files.py`. The expected failure is `test_a_later_versions_folder_is_refused_while_its_markers_cannot_be_read`.
