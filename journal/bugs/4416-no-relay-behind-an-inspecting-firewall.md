# 4416: no job was saved behind a firewall that lets TCP's handshake pass

State: fixed.

**Found by** independent testing of relays.

**Cause.** An accepted connection was taken for the peer's answer, so the direct way never counted as blocked.

**Fix.** A direct way counts only once the peer itself has spoken. Three broken direct transfers between two labs, with no arrival between them, also count as a failure of the way.

**Test.** `test_a_peer_is_unreachable_if_only_a_firewall_accepts_the_connection`.

**Cost.** Transfers that break for other reasons can be sent to the relay too.
