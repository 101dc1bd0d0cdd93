# 4302: committed output has a hole, or lacks its end

State: fixed.

**Found by** independent testing of saves and of software, on real pools. Jobs that printed with `splice` or `dd oflag=direct` succeeded with lines missing.

**Cause.** At a save and at the end the host made one read, of the pipe's nominal size. A read takes only one packet, and `splice` can fill a pipe beyond that size.

**Fix.** `Channels.drain` asks the kernel how many bytes wait, and reads until it has them all. Reading until the pipe is empty was not chosen: after a declined snapshot the job runs, and could feed that loop for ever.

**Cost.** One more system call for each pipe at each save.

**Test.** `tests/runtime/test_output_channels.py`.
