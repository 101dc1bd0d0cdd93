# 9725: a ledger that has lost only a host's enrolment does not notice

State: open. It costs a host, and no answer.

**Found by** seed 110007079 of the fault simulation, with `--reboots --cut-offs --networks --only-snapshots`, which still fails. A host enrolled while the pool's only controller was cut off. An old ledger then came back unannounced, before anyone had seen a later stamp.

**Cause.** A leader halts only when it is shown a stamp, and takes unknown hosts back only after a recovery. An enrolment gives a host a certificate and no stamp. So the host is turned away for good, and is told that the controller does not serve its campus.

| Option | Verdict |
|---|---|
| The answer to an enrolment carries a stamp | The right fix, and not built. It lets any new host halt a pool, so every procedure that restores a ledger would have to be run again. |
| Take back any host with a valid certificate | It would hide the lost write, which rule 15 forbids. |
