# 1043: a result passed for a stop file, and doubled a `tee`

State: fixed, as far as [975](975-tee-after-a-signal-again.md) is.

**Found by** independent testing of the repairs of 975. Rounds that wrote `early_stopping.json`, or whose `tee` wrote `stops.csv`, counted 10, 20, 30 and 40 lines for 10 each.

**Cause.** Any file with "stop" at the start of a word passed, if it changed after the signal.

**Fix.** A `tee`'s own file never passes. Nor does one that has content, came over a second after the signal, and has no plain name such as `STOP`, `stop.txt` or `run.abort`.

**Weighed.** Who made the file would be a fact, but inotify does not say, and fanotify tells only root. Allowing only plain names would lose the lines behind a handler that writes `stop_training`.

**Cost.** None.

**Test.** "beside a result whose name is like a stop file's" in `tests/runtime/test_logs.py`.
