# 11300: on a crowded pool, a job could stand for minutes after reboots in a cut-off

State: fixed. It cost time, and no answer.

**Found by** the fault simulation: `python -m drills.chaos --seeds 141002000-141002119 --crowd --reboots --sharing --cut-offs`. Three seeds failed a duty on ffeccf1d, and none of that range on 0.6.0.
They had three causes. The first two came with [one stop](../one-stop.md), under which a host stays for work that nobody else has.

| Seed | Cause | Fix |
|---|---|---|
| 141002007 | A trial had reached its time limit, and its last capture had been passed over for want of holders. Its rebooting host stayed for that capture, which it does not park. The controller saw no open proposal, and waited for the host to park the job and come back. Each waited ten minutes for the other. | An instance that has stopped will capture no more of its work. So its latest capture is its last, even as a draft, and is saved unless it is parked. |
| 141002035 | A host in an erased lab had a parked trial of a cut-off, whose job had been held meanwhile. The ledger never knew that epoch, so nothing had the copy deleted. At its next reboot the host stayed 20 minutes for it, and was the only one that could run the job. | A host stays only for a parked capture that the job's line has not outlived. |
| 141002050 | A job leaves a closing lab for another campus only if its copy takes under half the time that is left. This one needed 106 s of 180. 0.6.0 has the same rule. | It may take until the job's last save is due, when a move that has not arrived is called off anyway. |

**Wrong guess.** The second was first put down to a line that was not handed in, and to a host that was free. That host was shutting down all along.

**Cost.** A host whose job has just succeeded may be asked to stay ten seconds longer, if many reboot at once.

**Tests.** `tests/site/test_site_stalls.py`, and the last of `tests/site/test_site_leaving.py`.
