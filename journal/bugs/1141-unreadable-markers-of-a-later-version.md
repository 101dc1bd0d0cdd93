# 1141: a read error gave a later release's folder our format version

State: fixed.

**Found by** reading the code for others like 1060, and shown by a test. It needs a downgrade, and no later release exists yet.

**Cause.** A marker that cannot be read counts as damaged, and was written afresh. So a folder of a later version was never refused again, and that version would later have taken it for an old one.
An error in `format.again` was enough where the versions differ by one bit.

**Fix.** While neither marker gives the version and one has a read error, neither is written. The next start that can read them refuses the folder.

**Cost.** If the error never passes, each start reports damage until `format.again` is deleted. The log says so.

**For that one run** the folder was still opened as ours. Simply refusing it would let a lasting read error stop a node (1028), and a cold start must need no help when one disk is unreadable.
So `format.again` has a second name, a hard link such as `format.is-2`, which can be seen without reading the file. Every release replaces the marker when it writes it, which breaks the link, so no later release need know of this.
A folder with unreadable markers opens if the link holds and names a version that we know. Otherwise it is refused, untouched.

**Tests.** Two in `tests/host/test_unreadable_files.py`.
