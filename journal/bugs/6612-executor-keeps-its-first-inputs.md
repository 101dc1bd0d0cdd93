# 6612: calls read the `inputs` as they were when the `Executor` was made

State: fixed. Found by independent testing of connectors.

**Seen.** A loop that rewrote a file before each `map` got the first answer every time.

**Fix.** Each `submit` or `map` looks at the files, and sends them again if they have changed. Older uploads go when their calls have ended.

**Cost.** One `stat` of every input for each `submit`, and an upload after a change.

**Left.** Files that a call writes do not come back, and the manual now says so. Bringing them would overwrite a file that the call only meant to append to.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_inputs_as_they_were_when_it_was_made`.
