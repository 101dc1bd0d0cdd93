# 6301: a slow `idle_command` delayed seeing a login by up to 5 s

State: fixed.

**Found by** reading the code, and shown by a test.

**Cause.** Each look waited for the command.

**Fix.** It runs beside the looks, which take its latest answer. Only the first is awaited.

**Test.** `test_a_slow_command_hides_no_login`.
