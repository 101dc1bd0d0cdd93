# 9725: a ledger that has lost only a host's enrolment does not notice

State: fixed.

**Found by** seed 110007079 of the fault simulation, with `--reboots --cut-offs --networks --only-snapshots`. A host enrolled while the pool's only controller was cut off. An old ledger then came back unannounced, before anyone had seen a later stamp.

**Cause.** A leader halts only when it is shown a stamp, and takes unknown hosts back only after a recovery. An enrolment gives a host a certificate and no stamp. So the host is turned away for good, and is told that the controller does not serve its campus.

**Fix.** The answer to an enrolment carries its write's stamp. A host keeps that beside its certificate, and shows it until a controller has given it another. The ledger then halts as for any lost write, and takes the host back once it is recovered.

| Rejected | Why |
|---|---|
| Take back any host with a valid certificate | It would hide the lost write, which rule 15 forbids. |
| Halt for any such host, as for a controller | The leader has only a controller's word for that certificate. A stamp cannot be made up. |
| Put the stamp among the host's other memories | Their first stamp says since when it has noted jobs' ends. |

**Cost.** A small file on each host. Hosts that joined through a broker of 0.6.0 have none until they first connect.

**Test.** `tests/server/test_lost_enrolment.py`, on real processes. It replaces an expected failure in the simulation, whose hosts do not enrol by that path.
