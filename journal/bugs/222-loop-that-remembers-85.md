# 222: a sound script that deals with exit 85 in its own way fails

State: open.

**Found by** [the journal](../hidden-exits.md), and shown by independent testing of the runtime. A loop over cases that passes 85 on at its
end fails, and so does a script that answers 85 with other arguments. So does one whose new start of the program is very brief.

**Cause.** The first two look like a script that builds on half-done work, and the host takes the safe side. The third is missed because
process 1 only samples the running processes. No answer is wrong, and `TIDEPOOL_OWN_85=1` lets all three finish.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Believe a loop that passes 85 on | `for stage in prepare solve` makes the same calls, and its second stage reads half of the first one's work. |
| Believe it if the later program reads nothing that the earlier wrote | Data also travel through the shell's variables and pipes, and the order of their output would still change. |
| Take the same program with other arguments for a new start | `python3 a.py; python3 b.py` would then succeed half done. |
| Hand every `exec` to process 1, to see brief starts | A signal could then fail an `exec` with EINTR, in every job. |

**Tests.** Three expected failures in `tests/runtime/test_known_gaps.py`.
