# 307: one rotten record hid a job's earlier output, and stopped every backup

State: partly fixed.

**Found by** independent testing of the vault.

**How it showed.** On a lone broker, after one flipped bit in a late record, `logs` printed nothing and `backup take` failed.

**Cause.** A chain is read backwards, and only a segment's header names the one before it. A record that failed its checksum was dropped whole. A backup was all or nothing.

**Fix.** A reader searches the damaged bytes (`vault/rescue.py`). A header that hashes to the wanted name is proved, and leads on. If the header is what rotted, it is rebuilt from the content and each known end, and the hash again proves the result, so nothing is lost at all. `logs` names the lost bytes, prints the rest and exits 1, with `--follow --live` too. A backup takes all the rest, keeps the rescued header, names the job and exits 1.

**Still open.** If both a segment's header and its content are gone, as with a lost sector, the output before it is named as lost too. Its segments are on the disk, and are kept. But nothing proves which are committed: stdout, stderr and stale instances all leave chains from offset 0, and a guess could print a stale instance's output. A fix needs a second record of each link, which is a change of format.

**Cost.** A read of a lost segment scans its pack again.

**Tests.** `tests/vault/test_vault_damage.py`, with one expected failure, and `test_a_file_that_the_pool_has_lost_stops_no_backup_of_the_rest` in `tests/server/test_backup_losses.py`.
