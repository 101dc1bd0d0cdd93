# What was simplified for 0.5.0, and what a last reading found

**The problem.** Some code chose by the words of an error, three words each meant several things, and nobody but its author had read the newest code that can give a wrong answer.

## What went

| Was | Now |
|---|---|
| Four comparisons with a host's or a controller's words | `HostReason` travels beside them. 0.4.0 sends only the words and matches on them, so one table keeps them. It cost 44 lines, and gains nothing until 0.4.0 can be dropped. |
| etcd's "has been compacted" | Its code. That also means "yet to come", so a read now refuses a revision that is no later than its last. Without that it would have mixed two moments. |
| A controller with no `own_sequence` was believed | It is not. Those of 0.4.0 send it. |
| "Witness" for a BPF program, process 1 and a host on which a job failed | It is only whoever keeps a ledger's stamp. The first is `SignalWatch`. |
| "Trial" for KVM's self-test, the sandbox's and `check` | It is only a speculative start. |
| "Spare" for a refused submission's inputs | They are uncharged. A spare is a second copy. |

## What stays

| | Why |
|---|---|
| `Hello.streams` | A controller of 0.4.0 needs it. Ours reads it in three conditions, but the fault simulation's fixed seeds run with hosts that lack it, and would all change. |
| A `SiteHello` with no `withdrawals` or `run` | The simulations and tests send those. Dropping the second failed three tests, to save two words. |
| Matches on what CRIU, bubblewrap and a guest's kernel print | They have no codes. |
| Two ways of hedging a request | The broker has one, `tasks.hedged`. The client has no event loop. |

vulture found nothing unused but hooks and fields of messages. The runs of six lines that `src` repeats to the letter are constructors, imports and options.

## What was tried

| Code | How | Outcome |
|---|---|---|
| Our BLAKE3 | All 65,535 sets of a block's pages, at three widths of vector, against the library. Then `tests/checkpoint`. Both under ASan and UBSan. | No difference and no bad access. UBSan names one signed sum, inside GCC's `_mm512_reduce_add_epi64`. The test that limits addresses cannot run under ASan. |
| [Long records](long-records.md) | Read for nonces, keys and truncation | A record that failed used up its nonce, so after a dropped record a second read accepted the next. No caller read again. Fixed. |
| [A stopping agent](planned-stops.md) | SIGTERM to it alone, to its whole tree, and to a job that then takes 8 s to exit with 0. As root. | The output was exact in all four runs. |
| [Shares](fair-share.md) | 24 slots, and users of one core, of four cores and of 8 GB | 8.0, 8.2 and 7.8 slots. With shares of 1, 1 and 4: 4.0, 4.5 and 15.3. |
| [Paced uploads](uplinks.md#every-byte) | Twelve jobs' inputs, output and results on three thin labs, by the kernel's counters, while the controller and the broker restarted | The fullest 10 s had 0.81 to 0.91 of the budget in five directions. In the sixth it had 1.02, headers included, while the controller was down. |
| [Checks of data](cached-data.md) | Rot on the disk alone, met in seven ways | A job that reached its time limit committed its output unchecked. Fixed. The undumpable job was never saved, and so showed nothing. |
