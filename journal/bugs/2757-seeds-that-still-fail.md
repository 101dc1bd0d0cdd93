# 2757: eight seeds of the fault simulation failed

State: fixed. Nothing was lost in any of them.

**Found by** seeds 43000000 to 43009999 at 192ec5a1, all with `--networks`, in blocks of ten over the other options but `--restricted`. Ten failed. Two were [2755](2755-old-kills-fail-a-job.md) and [2756](2756-copy-taken-for-larger.md).
The tables also have 423013 and 426106, which ran without `--networks`, and 303, 50000015 and 50003162, which turned up meanwhile. All had `--streams`.

**The pool's faults.** Each has a test in `tests/site/test_site_idle_hosts.py`, `test_site_settling.py` or `test_site_room.py`.

| Seed | Options | Cause | Fix |
|---|---|---|---|
| 43004546, 43004810 | `--snapshots`, with `--dear-writes` or `--crowd` | A released job whose turn came with a slot on another campus kept that slot until it ran. The queue knows no platforms, so it could be one that the job could never use. | The slot is kept only while its host can resume the job. |
| 426106 | `--snapshots --crowd --dear-writes` | A campus of two labs takes jobs no faster than its uplink carries first copies. It also counted those that stayed at home. | It does not. |
| 303 | `--snapshots --restricted` | An ended job's snapshot lay on two hosts of 0.4.0, which cannot export it. The only able hosts were in the second holder's lab. The first holder was swapped for itself each time, so the second's turn never came. | Both are tried, and only for a host that can export. |
| 50000015 | `--snapshots --crowd` | A job failed with a delta in hand whose base, a draft, was gone. To rescue it, the controller sent a holder the saved checkpoint that it had, 200 times a turn. | Such a rescue is given up, and no host is sent what it has. |
| 50003162 | `--snapshots --dear-writes` | **Against rule 5.** A third copy was ordered off a disk. An earlier report from that host crossed the order, so the ledger named it as a holder again, just as it deleted the copy. Two other labs had theirs. | Such a host is not named until it reports the copy gone, or is needed as a holder and has had time to answer. |

A new controller does not know of such an order, and a scripted failover broke rule 5 again. Its own hosts have dropped their old connections, but an order to another campus may still be on its way. So, until the job next saves, it treats every unnamed holder there as if it had been told.
That was a matter of time, and no proof. [3053](3053-a-late-order-deletes-a-named-copy.md) showed it, and replaced it with a recall.

**The checks' faults.** Each has a test in `tests/chaos/test_checks_are_fair.py`.

| Seed | Options | What the check got wrong | Now |
|---|---|---|---|
| 43008410 | `--snapshots --crowd` | It took an uplink for half idle, after a fault had cut its budget. | It goes by the plans in force. |
| 423013 | `--snapshots --crowd --dear-writes` | Two restores of 96 MiB needed 107 s of one uplink, and a change of controller began them again. | Time counts against a restore by the share of the uplink that other restores leave. |
| 43008802 | `--crowd` | A first save waited behind other whole copies for a relay of 12 MB/s. | Likewise, for the relay and copies that are at least as urgent. |
| 43008761 | `--workflows --snapshots` | A parent's rerun had succeeded while its first run could still do so. The child rightly waited. | A child that starts then is a fault. |
| 43008539 | `--workflows` | After an old ledger, a number was given out again, and the check kept the earlier job's parents. | It reads them afresh. |
| 43004914 | `--snapshots --upkeep` | Two reruns waited to resume snapshots, and it took the one that went first for a new job. | Both are restores. |
| 43007508 | `--snapshots --damage` | It counted a host that had been reinstalled twice while off, and had never told the pool that it suited the job. | It goes by what hosts have said in their greetings. |

The two rules about busy links ask less than the old one, which allowed nothing for a queue. A second reader, also a model, found that they could excuse a wait for ever. So a quarter of the time always counts, and no wait may pass 520 s. It judged the other five to be at least as strict as before.

**Wrong guess.** The three jobs that were "not started on a host that fits" looked like one fault. They had three causes, and none was the pool's.

Seeds 42000169 and 42001168, which failed with `--restricted --snapshots` at 203f7c45, passed before these changes with `--networks --streams` added. They were not traced.
