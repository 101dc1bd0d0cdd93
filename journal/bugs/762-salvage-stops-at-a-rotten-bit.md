# 762: `--salvage` dropped the output before one rotten bit, and said nothing

State: fixed.

**Found by** independent testing of the fixes to the vault.

**Cause.** As in 761, only sound blobs were copied. A pack with damage still counted as read in full.

**Fix.** Salvage takes the remnants too, and names every job whose old folder has damage.

**Test.** `test_salvage_takes_what_leads_past_a_rotten_record_and_names_the_job` in `tests/vault/test_vault_damage.py`.
