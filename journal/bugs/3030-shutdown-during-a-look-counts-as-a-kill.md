# 3030: a shutdown during a look at a job's limits counted as a kill

State: fixed. Nothing of the instance was believed either way, but a kill counts against the job and a loss does not.

**Found by** running the sandbox's tests with every periodic look fifteen times as frequent.

**Cause.** A shutdown signals the whole sandbox, and the kernel notes that as it would any stranger's signal. Only the run's own end tells the two apart. After each look the agent read the note and made it the verdict, even if the run had ended meanwhile.

**Fix.** A look that finds a note gives the run a second to end by itself. Captures and ends still read the note at once, so nothing from that second is saved. The test is `test_so_it_is_if_the_shutdown_comes_during_a_look_at_its_limits`.

In 0.5.0 a shutdown in the middle of a capture of `files` still counted as a kill.

**Since 0.5.0** a capture gives the run that second too. The test is `test_and_if_it_comes_during_a_capture`.
