# 812: a guest's drive can fill within the job's `disk`

State: open.

**Found by.** Independent testing of virtual machines. The job got ENOSPC, and succeeded with a cut file.

**Cause.** A drive is eight times the first limit, with nothing over for its file system, and cannot grow. A release may raise the limit to
that or beyond, and the monitor's check then never fires.

**To try.** Nothing has been tried. A full drive should hold the job.

**Test.** `tests/vm/test_vm_limits.py`.
