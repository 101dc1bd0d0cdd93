# 604: the tests left out the cases that need a guest image

State: partly fixed.

**Found by.** A review of the checks.

**Cause.** `scripts/test` built no image, so 15 cases were skipped. Tests of rot were skipped where `/tmp` is a tmpfs.

**Fix.** It builds one in `.venv/`, and again when the recipe changes. A `TIDEPOOL_TEST_IMAGE` that is already set is kept, and an empty one
skips those cases. If the build fails, the script says so and goes on: Debian's archive may be out of reach, or lack a package for a while, as
it did for bullseye's kernel. Where `/tmp` is a tmpfs, the tests use `/var/tmp`.

**Cost.** About half a minute for the image, and 15 minutes of a core for the guests, which the workers share.

**Test.** `tests/test_reach_of_checks.py`.

**Still open.** The `promises-*` scenarios have not all been run on this version.
