# 2306: `wait` exited 1 when a Wi-Fi login page answered for a moment

State: fixed.

**Cause.** A wrong certificate at every broker's address was taken for a wrong client file, and was final.

**Fix** (`client/transport.py`). It counts as an outage for any call that waits, and for any client that has met its pool before. The stranger is sent nothing.

**Cost.** `wait` with a client file that really is wrong now says so and goes on waiting. Other commands still fail at once.

**Test.** `test_a_wait_outlasts_a_login_page_that_answers_in_the_brokers_place` in `tests/client/test_transport.py`.
