# 6608: a search beside a module's `__file__` found nothing

State: fixed. Found by independent testing of connectors.

**Cause.** `__file__` was the caller's path, which a job lacks, and `glob` raises nothing.

**Fix.** A module below the caller's folder is placed below the job's, and keeps the paths that it works out from that. Any other `glob` or `os.walk` in the caller's folder raises.

**Weighed.** Rewriting every such text would change the paths that calls return.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_orders_views_places_and_settings_of_home_or_fails`.
