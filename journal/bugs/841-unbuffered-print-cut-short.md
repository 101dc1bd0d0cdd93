# 841: `restart_files` let a signal cut a long `print` short

State: fixed, but for `python3 -I` and `-E`.

**Found by** independent testing of clients and ordinary jobs. A job with a timer printed 65,537 of 1,000,001 bytes.

**Cause.** The host sets `PYTHONUNBUFFERED`, and Python then ignores a short count, as it does anywhere under `-u`.

**Fix.** A `sitecustomize` has the raw streams finish each write, and then imports the job's own. A restart file also got process 1's umask on top of the job's, which was mended with it.

**Weighed.** Writing by lines through a buffer would keep back whatever goes to `sys.stdout.buffer`. `usercustomize` would shadow nothing, but a venv never imports it.

**Cost.** A call in Python for each write, and one more import at each start.

**Test.** The last two of `tests/runtime/test_buffered_output.py`.
