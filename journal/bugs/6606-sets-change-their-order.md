# 6606: a set had another order in a job, so values were mislabelled

State: fixed. Found by independent testing of connectors.

**Cause.** Each Python hashes texts with its own secret. A forked worker shares it, and `PYTHONHASHSEED` cannot name a random one.

**Fix.** A set arrives as a subclass that remembers its order, and goes home as a plain one. A pickler asks about sets only through `persistent_id`.

**Cost.** `type(s) is set` is false in the job. Sets that a call makes itself have the job's order.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_orders_views_places_and_settings_of_home_or_fails`.
