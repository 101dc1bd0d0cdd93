# 4610: under a default container, a venv was passed over

State: fixed.

**Found by.** Independent testing of software and data.

**How it showed.** The job succeeded with the image's Python and packages.

**Cause.** The `python3` of the venv was a dead link there, and the search of `PATH` went on. A host without that version of Python did the
same.

**Fix.** Inside the sandbox, before the command runs, the job fails with the cause if the first `python3` on its `PATH` is a dead link of a
venv.

**Cost.** Such a job fails even if it would never have run Python.

**Test.** `test_a_venv_whose_python_the_image_lacks_is_not_passed_over`.
