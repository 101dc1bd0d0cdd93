# 11103: any new option in a requirements file moved every version

State: fixed. Found by an independent check of the fix of 10412.

**Seen.** Adding `--find-links` took each pip package to its newest.

**Cause.** The earlier choice was dropped at any change of options, so that `--pre` would take effect.

**Fix.** Only `--pre` or another `--index-url` drops it.

**Test.** `test_versions_stay_when_the_file_gains_a_place_to_look`.
