# 11318: a host dropped each new trial of a job, without end

State: fixed. It cost time, and no answer. It came with [keeping the furthest work](../furthest-work.md).

**Found by** the fault simulation, during the work on saves: seed 151000142 of `--crowd --reboots --sharing --cut-offs` used 390 epochs.

**Cause.** A controller does not hand in a cut-off campus's line if the ledger's trial is further. A host that has that line goes on following it. By that line each new trial was closed, so the host dropped it before its start, and was chosen again.

**Fix.** A trial that its host drops unstarted counts as failed. Its origin is then saved, and the job is restored from that. This also holds for hosts of 0.6.0.

**Not chosen.** Closing the rejected line's epochs. A holder's old copy of a line can be heard before its runner's, and would close a trial that is far ahead.

**Test.** `tests/site/test_site_stalls.py`: a host that drops each trial is not given them without end.
