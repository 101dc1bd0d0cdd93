# 770: scrubbing missed a file that was emptied or gone

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A pack was cut to nothing, or a pack, blob or folder deleted, on two running brokers. For up to an hour `brokers --wait` allowed the wipe of the third.

**Cause.** A scrub checked only the bytes that exist. Only the full comparison saw what was missing.

**Fix** (`vault/census.py`). A vault remembers how much each namespace has held, from its writes and its scrubs. One that has shrunk other than by collection is damaged, and is refilled. The first version looked only in the scrub, and the collector or a write that came sooner hid the loss, so both now look too. A restart forgets this, but begins with a full comparison.

**Cost.** A `stat` for each write, and an entry in memory for each namespace.

**Test.** `test_a_scrub_finds_and_mends` in `tests/vault/test_vault_damage.py`.
