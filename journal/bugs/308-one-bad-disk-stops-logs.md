# 308: one full or stalled disk of three stopped `logs`, or jobs' ends

State: fixed.

**Found by** independent testing of the vault.

**How it showed.** With the leader's disk full or frozen, `logs` timed out for everyone. With a follower's frozen, hosts that had chosen it never finished their uploads. Every broker said that it was well.

**Cause.** No beat or ping touched the disk. A full broker fetched up to 256 segments ahead for each step along a chain, and could store none.

**Fix.** Each vault syncs a folder every 2.5 s, and measures its room (`vault/condition.py`). Trouble shows in its state and goes to its peers. While a majority without it is sound, it does not lead, and a stalled vault fails its waiting and new requests at once, so that askers go elsewhere. Without such a majority it carries on, or a lone broker on a slow disk would never finish a write. Nothing is fetched ahead that cannot be stored.

**Cost.** One sync every 2.5 s, and a new optional field in brokers' reports. A stall takes about 10 s to notice.

**Tests.** The last two in `tests/vault/test_vault_condition.py`, and `test_a_leader_whose_vault_takes_no_writes_says_so_and_gives_way` in `tests/server/test_ledger_disks.py`.
