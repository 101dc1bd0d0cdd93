# 420: thin links pass their budgets

State: fixed.

**Found by** [the journal](../link-scheduler.md). With 200 agents, uplinks of under 15 Mbit/s carried 112 to 181% of their budgets for 10 s.

**Cause,** of the part that was reproduced. A blob of up to 4 MiB crosses in one burst, and only the next one waits.

**Fix.** A host now tells the vault the rate that it was granted for inputs, and the vault sends each blob in pieces at that rate. An older broker ignores it.
Reading slowly at the host was the first idea, but the kernel's buffers would take most of a blob at once.

**The rest** went with [one rule for every byte](../uplinks.md#every-byte): results, output and inputs from a nearby host go in pieces too, and the vault's leave comes piece by piece.

**Test.** The last two of `tests/vault/test_vault_uplinks.py`.
