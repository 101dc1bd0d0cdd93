# 11000: a job succeeded with lines missing from its output

State: fixed. It was a wrong answer, against P3.

**Found by** independent testing of the core. A job reached its time limit while a snapshot waited for its output's upload, and its host then rebooted. It succeeded with 116 of 180 lines.

**Cause.** At the limit the waiting snapshot is replaced by a newer one, whose output is uploaded in turn. If that upload was put off, the first one's heads were still there, and the new state was sealed under them.

**Fix.** Heads go with the capture that they are for, and each upload begins with none. The retaken snapshot is the job's last, so its upload is not put off.

The retaken snapshot also had the first one's running time, so the restored job passed its limit. It now has its own.

**Test.** `tests/host/test_last_captures.py`: a retaken capture is never sealed with the first one's output.
