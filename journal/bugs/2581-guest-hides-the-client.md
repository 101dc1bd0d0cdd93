# 2581: a job could not import a Tidepool that was among its software

State: fixed.

**Found by** running the Snakemake example from a conda environment. Every job failed as Snakemake loaded its plugins.
The tests had passed, because their venv only pointed at the checkout, so a job saw no plugin at all.

**Cause.** The package that gives a job `tidepool.guest` comes first on its path.

**Fix.** That package also looks in the rest of the path.

**Test.** `tests/cli/test_snakemake.py`, whose venv now holds a copy, as pip would make. For VMs, `tests/vm/test_vm_files_on_the_host.py`.
