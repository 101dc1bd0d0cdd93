# 5602: `submit(spec, inputs=...)` dropped `spec.inputs`

State: fixed. Found by independent testing of the client.

**Cause.** A job has one bundle of shared inputs, and the new one took the place of the spec's in silence.

**Fix.** It is refused before anything is uploaded. The client has only the first bundle's name, so it cannot join them.

**Test.** `tests/api/test_what_is_sent.py::test_inputs_do_not_push_out_those_of_the_spec`.
