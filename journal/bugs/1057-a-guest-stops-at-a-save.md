# 1057: a guest stopped at a save, and never went on

State: open. Seen once, and not reproduced. No fix has been tried.

**Found by** `test_a_program_with_no_checkpoint_code_outlives_its_host`, which ran out of its 500 s on a busy machine.

**What happened.** The emulated guest had been restored, and saved five times. The sixth save fell due, and its output stopped within 20 ms. No capture and no trouble were logged. For seven minutes the ledger had the job `running`, with no reason.

**Cause.** Not known. The time points to `offer_safe_point` in `vm/monitor.py`, or to the host's side of that offer. None of the monitor's waits for QEMU has a deadline, nor has its wait for the host's answer.

**Test.** None shows it at will.
