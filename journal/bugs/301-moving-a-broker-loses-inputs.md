# 301: moving the only broker by the manual lost acknowledged inputs

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A job with 32 MB of inputs was acknowledged around `brokers --wait`, with the new broker behind a 20 Mbit link. After `revoke` and the stop, no broker had its inputs.

**Cause.** With fewer than three brokers a write needs only the first one's disk. `revoke` looked at no vault, and from that moment the new broker refused the old one's copies.
`brokers --wait` ignored copies younger than 1.5 s, and then asked again for the table that it printed, so it could exit 0 under "Stop no broker yet".

**Fix.**
- A broker's health is now worked out when it is asked (`vault/levels.py`). It waits up to a second for the copies that were under way at that moment, and asks each peer whether it is still the run that was compared. The command prints the answer that it judged.
- `revoke` of a running broker first has every vault stop counting on it, and then waits for the earlier copies (`broker/departures.py`). Waiting alone cannot work, since a write can be acknowledged between any check and the revocation.

**Designs that were dropped.** Letting a revoked broker go on pushing leaves a time in which reads fail. Putting the change of quorum in the leader's grants misses an upload that got its grant earlier and is still arriving, so the vault that acknowledges decides.

**Twins.** Parts that an upload borrowed by hard link were never a write, so a broker without a vote got them only at the next full comparison, ten minutes later, and passed for level meanwhile. A broker that had been wiped passed for level for up to a second. Both are fixed.

**A broker that does not answer** hands nothing over, though `revoke` succeeds as for any other. With three brokers, that takes a quorum of the other two, which vote only once they are filled.
But the first of two leads as soon as it has taken its ledger back, so a second that fell silent then could be revoked and erased with the only copy of every file.
The first now notes on its disk whose files it awaits, and refuses that revocation until they have come, or until `broker recover`. The test is `test_a_silent_second_is_not_revoked_while_it_has_the_only_copy_of_files`.

**Limits.** What a vault has been told about a leaver is in memory, and each repeat of the request renews it.

**Cost.** `GET /v1/broker` takes a round trip to each peer, and a second if one is silent. During a hand-over from a lone broker, and for 30 s after one that was given up, writes need both brokers. There is one new route between vaults, so a running broker cannot be revoked in the middle of an upgrade.

**Tests.** `tests/vault/test_vault_levels.py`, `tests/server/test_changing_brokers.py`.
