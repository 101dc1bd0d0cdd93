# 6610: `as_completed("12")` answered for jobs 1 and 2

State: fixed. Found by independent testing of connectors.

**Cause.** A text is iterable. `wait_any` and `statuses` share the code.

**Fix.** One id is taken as one. Paths already were.

**Test.** In `tests/cli/test_sweeps.py`.
