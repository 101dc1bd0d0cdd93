# 6501: one user's slow uploads could take all of the vault's turns

State: fixed.

**Found by** an independent reading of 0.5.0.

**Cause.** Users shared 64 turns for large uploads, and 128 for downloads.

**Fix.** One token gets a quarter of them.

**Test.** `tests/vault/test_vault_fair_use.py`.

**Cost.** One token has at most 16 large parts on their way to a broker.
