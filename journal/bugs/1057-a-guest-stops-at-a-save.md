# 1057: a guest stopped at a save, and never went on

State: fixed.

**Found by** `test_a_program_with_no_checkpoint_code_outlives_its_host`, which ran out of its 500 s on a busy machine. The guest's output stopped as its sixth save fell due, nothing was logged, and the job stayed `running`.

**Reproduced** by saving eight guests without a rest, on a loaded machine. Five stopped within 33,000 saves, all in the same state.

**Cause.** The monitor waited for the answer to `migrate` before it read the devices' state. QEMU's migration thread writes that state while it holds QEMU's big lock, and it is more than a socket holds. If that thread got there before the main thread had answered, each side waited for the other.

**Fix.** The monitor reads the state and the answer as they come. Every wait for QEMU also ends after 300 s, as a fault of the host, so the job resumes from its checkpoint. Only time in which QEMU ran, or slept of its own accord, counts: not a pause, nor a wait for a processor or a disk. The wait for the host's answer has no limit, as a capture may take any time.

Five guests then made 50,000 saves, and none stopped.

**Cost.** Not measured.

**Tests.** `tests/vm/test_vm_answers.py`, whose stand-in for QEMU fills the stream before it answers.
