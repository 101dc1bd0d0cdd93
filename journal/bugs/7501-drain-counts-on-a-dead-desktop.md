# 7501: a drain counted on a desktop that was off

State: fixed.

**Found by** independent testing of the operator's tools. After the other labs were upgraded, the last one's drain said "empty", and a held snapshot could never resume.

**Cause.** One desktop had not been on since, and its last offer still counted.

**Fix.** Only hosts that are in touch count as able to resume a job.

**Cost.** A drain also waits while every other suitable host is merely off.

**Test.** `tests/broker_core/test_core_stranded_by_drains.py`.
