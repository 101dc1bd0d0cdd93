# 1160: an upload that took over an hour was dropped while it moved

State: fixed.

**Found by** independent testing of the clients, with clocks at twenty times their speed. 500 MB at 1 Mbit/s failed after 61 minutes, and each new try began from nothing.

**Cause.** Only the offer pinned an upload. An export's parts renewed its pin, and the parts of inputs did not.

**Fix.** Both renew it, in one place.

**Twin.** A submission's earlier bundles ran out while its later ones moved. The client now offers those again every ten minutes. Renewing all of a user's uploads at the broker was weighed: a busy user's abandoned ones would never give their quota back.

**Cost.** One request for each finished bundle in ten minutes. After so long a submission, its files count for an hour even if the job is removed sooner.

**Test.** The first of `tests/vault/test_slow_transfers.py`.
