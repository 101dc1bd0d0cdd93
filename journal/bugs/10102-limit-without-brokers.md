# 10102: a job that passed a limit with no broker in reach lost all since its last save

State: fixed. It cost time, and no answer.

**Found by** independent testing of trials: 159 of 160 lines.

**Cause.** The instance ended once its last capture was a draft. That draft carried output which only an instance could upload, so it could never be saved, and the hold closed its epoch.

**Fix.** A job that has passed a limit stands until that capture is saved, and its wait does not count while its controller has no broker. If it does give up, it leaves the capture for a rescue. Any host with a copy can now upload the output that it carries: the controller invites it and sends `Ask.hand_in`.

The first version waited for a save that the controller had no reason to make, and stood for ten minutes after the broker was back. A draft that `must_be_saved` is now due at once.

**Cost.** The job keeps its slot through the outage. The vault takes output, and only that, from an invited host while the epoch is open. A commit still takes only segments that lead to the heads under the checkpoint's root.

**Test.** `tests/host/test_stops.py`: a draft does not do for a limit. `tests/site/test_carried_output.py` has both halves on the whole pool.
