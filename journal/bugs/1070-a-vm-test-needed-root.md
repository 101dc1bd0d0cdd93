# 1070: a VM test failed for a user who cannot build images

State: fixed. The test was at fault.

**Found by** running `test_a_program_with_no_checkpoint_code_outlives_its_host` as `nobody`. It failed at `submit`.

**Cause.** The test has `submit` build the pool's default image. That takes root or a line in `/etc/subuid`, as the manual and the error both say.

**Fix.** For a user with neither, the test makes `TIDEPOOL_TEST_IMAGE` the default, and is skipped if that names none. For others it is unchanged.

**Cost.** None.
