# 307: one rotten record hid a job's earlier output, and stopped every backup

State: fixed.

**Found by** independent testing of the vault.

**How it showed.** On a lone broker, after one flipped bit in a late record, `logs` printed nothing and `backup take` failed.

**Cause.** A chain is read backwards, and only a segment's header names the one before it. A record that failed its checksum was dropped whole. A backup was all or nothing.

**Fix.** A reader searches the damaged bytes (`vault/rescue.py`). A header that hashes to the wanted name is proved, and leads on. If the header is what rotted, it is rebuilt from the content and each known end, and the hash again proves the result, so nothing is lost at all. `logs` names the lost bytes, prints the rest and exits 1, with `--follow --live` too. A backup takes all the rest, keeps the rescued header, names the job and exits 1.

That left a lost sector, which takes a header with its content. The earlier segments are on the disk, but stdout, stderr and stale instances all leave chains from offset 0, and a guess could print a stale instance's output. So each header
with output before it is now also appended to the namespace's `links` (`vault/links.py`). That file is not synced, and a scrub fills it in after a crash or an upgrade.

**Cost.** A read of a lost segment scans its pack again. A job whose stream has several segments has one more file, with 88 bytes and one more append for each.

**Tests.** `tests/vault/test_vault_damage.py`, and `test_a_file_that_the_pool_has_lost_stops_no_backup_of_the_rest` in `tests/server/test_backup_losses.py`.
