# 11201: a call lacks what was set in an installed library

State: partly fixed.

**Found by** independent review of 0.6.0's records, in [the design of `Executor`](../executor-compares.md#left). After `csv.field_size_limit(7)` at home, a call saw 131,072, and succeeded.

**Cause.** Only the user's modules and the settings that the manual lists are compared. An object that can be pickled is taken to be what its pickle says.

**Fix.** `csv`'s limit and dialects are now listed. So is any number or switch that the script's text assigns to a library's attribute, as in `Image.MAX_IMAGE_PIXELS = None`. A text is not, since it [may be a key](11795-a-scripts-key-goes-to-hosts.md).

**Attempt at the rest.** `experiments/library_state.py` compares the plain variables of every loaded library with a fresh Python's, so that a call could be given those that differ, or fail. Of six settings it saw only Pillow's assignment. The others live in compiled code or inside objects. Meanwhile 24 variables differed with nothing set, such as addresses and start times, and giving a job those would harm it. So there is no general way to read what a function has set, and the list stays.

**Tests.** `test_a_call_gives_what_it_would_at_home[settings of libraries]`. The expected failure `test_a_call_has_what_was_set_in_an_installed_library` now uses `calendar.setfirstweekday`.
