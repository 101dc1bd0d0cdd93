# 4518: A stray SIGTERM ends a node until the next boot

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** It exits 0, and the units had `Restart=on-failure`.

**Fix.** They have `Restart=always`. This was not run under systemd.

**Test.** `test_core_rights_and_charges.py`.

**Cost.** None.
