# 306: `backup verify` passed damaged salvaged output, and a gap stopped backups

State: fixed.

**Found by** independent testing of the operator's tools and of the vault.

**How it showed.** A flipped bit in salvaged output passed `verify`. After a restore without salvage, `backup take` failed while any broker was down.

**Cause.** The ledger records a gap, and not whether salvage filled it. So anything that was missing within one was excused, but only once every broker had said that it lacked it.

**Fix.** A backup lists the blobs that no broker had when it was taken, and `verify` excuses those alone. For an earlier release's backup, a hole is excused only if its namespace shows no damage. Within a gap, a majority's word is enough, and each command names the jobs with gaps.

**Twins.** `logs` of a gap failed as unavailable while a broker was down. The collector deleted all of a gap's sound segments once one was missing. Both are fixed.

**Cost.** A new optional field in a backup. A namespace with a broken chain is not trimmed.

**Tests.** `test_verify_refuses_salvaged_output_that_has_rotted` in `tests/server/test_backup_losses.py`, and the two tests of gaps in `tests/vault/test_vault_damage.py`.

**Salvaged output whose only broker was down** was left out of a backup, on the word of a majority that had not caught up. The pool's keys now name the broker that a restore salvaged to, and a backup needs that broker's word on each gap.
At first that lasted for good, so no backup could be taken while it was down, as independent testing of this fix showed. A broker now notes when that one has filled its vault, and then does without it.
The tests are the last but one of `tests/vault/test_vault_damage.py`, and `tests/server/test_backups_after_a_salvage.py`.
