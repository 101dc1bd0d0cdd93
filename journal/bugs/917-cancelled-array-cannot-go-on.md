# 917: an array's cancelled jobs could not be run again unless one had saved

State: fixed.

**Found by** independent testing of the clients.

**Cause.** `rerun --resume` refused when no job had a checkpoint, although such a job of an array starts from its inputs.

**Fix.** Only a single job is refused for that. An array is still refused if saved work is lost.

**Wrong turn,** found by independent testing of this fix. Having no checkpoints no longer shows that a rerun was plain, so `--resume` was answered with an earlier plain rerun of the same key.

**Cost.** A submission has one more optional field.

**Test.** `test_an_array_that_saved_nothing_goes_on_from_its_inputs` in `tests/broker_core/test_core_exports.py`.
