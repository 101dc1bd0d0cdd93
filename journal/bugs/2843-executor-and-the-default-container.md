# 2843: an Executor could not opt out of the default container

State: fixed. Snakemake shares the code.

**Seen.** With `container="none"` its calls ran in the default all the same. If the default was replaced meanwhile, later calls were refused. `--tidepool-container none` also dropped Snakemake's own environment.

**Cause.** Jobs copied the container from the first job's stored spec, where "none" is blank and the default is a bundle that is only lent.

**Fix.** Jobs that began outside a container say "none". Those in the default name nothing, and so follow a change of it. A failure there says how to opt out, since a venv seldom works in another release's image.

**Test.** `tests/cli/test_containers.py`.
