# 420: thin links pass their budgets

State: partly fixed.

**Found by** [the journal](../link-scheduler.md). With 200 agents, uplinks of under 15 Mbit/s carried 112 to 181% of their budgets for 10 s.

**Cause,** of the part that was reproduced. A blob of up to 4 MiB crosses in one burst, and only the next one waits.

**Fix.** A host now tells the vault the rate that it was granted for inputs, and the vault sends each blob in pieces at that rate. An older broker ignores it.
Reading slowly at the host was the first idea, but the kernel's buffers would take most of a blob at once.

**Still open.** Results and output still go up whole, once the vault has given leave. Sending them in pieces at the controller's rate was looked at and not built: that rate falls to 8 KiB/s
when the upload makes way, a blob would then outlast the vault's 300 s for a body, and it would be sent again for ever. The leave would have to carry a rate. Inputs from a nearby host come
whole too. With 325 agents, `promises-power-off` had a budget of 25 Mbit/s carry 103% and 104% for 10 s, in two runs. That was not traced.

**Test.** The last of `tests/vault/test_vault_uplinks.py`. Results are an expected failure in `tests/site/test_site_open_bugs.py`.
