# 761: moving a lone broker lost the output before one rotten bit

State: fixed.

**Found by** independent testing of the fixes to the vault.

**How it showed.** `logs` printed 410 of 490 bytes before the move, and 36 once the old machine was erased.

**Cause.** Catching up sent sound blobs only. What could be worked out of the damaged bytes reached another broker only if that one happened to read the stream.

**Fix.** A namespace is not level until its remnants have been sent too: each blob that can be rebuilt, and the header of each that cannot (`Disk.remnants`, `peer/links`). No ledger is at hand there to say which
names are wanted, so a few wrong guesses are sent as well. Each is named by its hash, so no reader meets one, and they go when the job is collected.

**Cost.** A full comparison reads each job's `links`.

**Test.** `test_what_can_be_worked_out_of_damage_reaches_a_new_broker_unasked` in `tests/vault/test_vault_damage.py`.
