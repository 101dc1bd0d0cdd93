# 408: a host that could not reach a broker kept jobs for ever

State: fixed.

**Found by** independent testing of the controller. With one host's packets to the broker dropped, a whole array stayed `preparing` in an idle pool. A job that
ran there stopped saving and stayed `finishing`, with no reason.

**Cause.** A host repeats a call to the vault for as long as the servers are away, and could not tell that from being cut off itself. Its controller heard
nothing of it, had no deadline for a candidate, and made the other jobs wait for that one fetcher of the inputs.

**Fix.** The first idea was a deadline alone. It would not do: the host then gets the next job's inputs from a peer, runs it, and cannot send the results. So
the host now says what it knows. Once a request has waited 10 s it pings every broker, and reports `is_cut_off` while none answers. The controller benches it,
and counts the time only while it has a broker itself, so an outage of the brokers moves nothing. Candidates are abandoned at once. A saved or ended job moves
after as long as a silent host is awaited. One that has saved nothing runs on until it ends. For hosts that hang in other ways, a candidate also has a deadline,
which doubles with each try.

**Cost.** One field in `Vitals`, which older controllers ignore. A job that cannot be saved on such a host redoes the work since its last save. After a long
outage of the brokers, a host that was waiting for the vault is benched until its next ping is answered.

**Test.** `tests/site/test_site_waits.py` for the controller, and `tests/host/test_cut_off_host.py` for the host.
The seeded fault simulation does not imitate that report, so only these tests cover it.
