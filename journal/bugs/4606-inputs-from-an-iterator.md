# 4606: `submit(inputs=Path(...).glob(...))` sent nothing

State: fixed. Found by independent testing of the client.

**Cause.** The inputs were read twice, and an iterator is empty the second time.

**Fix.** Inputs, data, rows and `only` are made lists on entry. It costs nothing.

**Test.** `tests/client/test_given_values.py::test_paths_from_an_iterator_can_be_read_twice`.
