# 6608: a search beside a module's `__file__` found nothing

State: fixed. Found by independent testing of connectors.

**Cause.** `__file__` was the caller's path, which a job lacks, and `glob` raises nothing.

**Fix.** A `glob` or `os.walk` in the caller's folder raises, and says to use a relative path, as `open` there always did.

**Tried, and undone.** We placed modules below the job's folder, and kept the paths that they worked out from that. Lists and arguments kept the caller's, so comparisons turned false and calls returned paths in `/work`.

**Left.** `exists` there is simply false.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_orders_views_places_and_settings_of_home_or_fails`.
