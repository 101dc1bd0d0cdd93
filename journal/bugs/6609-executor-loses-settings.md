# 6609: libraries' settings were lost in silence

State: fixed. Found by independent testing of connectors.

**Causes.** A module from which the script took only constants was not imported. A failed `rcParams.update(...)` was passed over, as it does not begin with a module's name. A library's object that was given as an argument was replaced by the job's.

**Fix.** The script's own imports are read. A failed statement raises if it acts on any library's object. Arguments are always copies.

**Wrong guess.** Importing the module was not enough for `warnings`, as NumPy was imported after it and put its own filter first. The filters now travel, as do loggers' levels, handlers of the terminal and Matplotlib's settings.

**Test.** `tests/cli/test_executor.py::test_a_call_has_the_orders_views_places_and_settings_of_home_or_fails`.
