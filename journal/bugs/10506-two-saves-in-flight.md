# 10506: three fault seeds broke rule 10

State: closed. The check was wrong, and the product was not.

**Found by** 4,200 fresh seeds on 0.6.0: 130022079 and 130032222 with `--crowd --reboots --sharing --cut-offs`, and 130035127 with `--workflows --restricted --sharing --cut-offs --reboots`. [110020596](../fault-simulation.md) was of the same kind, but its options are lost.

**Cause.** In the first two, a job near its time limit captured number 4 while 3 was in flight. Then 3 was decided, its host began to reboot, and it captured 5 behind 4. There was never more than one proposal in flight, nor more than one capture behind it. The check allowed an instance only one such capture in its life. The third has a time limit too, and was not read as closely.

**Fix.** Each kind of stop may make one. With only that change, all three pass on 0.6.0.

**Another of the check's faults.** Seed 44, with no options, broke P2 on 0.6.0 with "skipped a draft". A cut-off controller had named the draft to hosts that never heard it, and then handed it in. The check learned of such drafts when a host received them, and now does when they are sent.
