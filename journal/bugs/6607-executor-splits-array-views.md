# 6607: a NumPy view no longer shared its array's memory

State: fixed. Found by independent testing of connectors.

**Cause.** `pickle` copies each view.

**Fix.** A view among the variables is made again from its array. Arguments stay copies, as with other executors, and so does a script's small part of a large array that is not sent before it.

The attributes of the user's own subclass of `ndarray`, which NumPy drops, now travel too.

**Cost.** A module's view takes its whole array along.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_orders_views_places_and_settings_of_home_or_fails`.
