"""Neither `tidepool.guest` nor the host's settings change what a Python program does."""

import os
from pathlib import Path

import pytest

from tidepool.drivers.sandbox import bubblewrap
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
CUSTOMS = f"/usr/lib/{Path(bubblewrap.PYTHON).resolve().name}/sitecustomize.py"
ON_DEBIAN = pytest.mark.skipif(not os.path.islink(CUSTOMS), reason="needs Debian's Python")
VENV = "python3 -m venv --without-pip /tmp/env; PYTHONPATH=src /tmp/env/bin/python"


@ON_DEBIAN
@pytest.mark.parametrize("python", ["python3 -I", VENV])
async def test_the_guest_module_is_found_by_a_python_that_is_not_told_of_it(start, python):
    job = await start(f"{python} -c 'import tidepool.guest'")
    assert (await job.finish(), job.launch.stderr.read_text()) == (SUCCESS, "")


async def test_a_venvs_own_customs_run_once(start):
    own = (
        "echo 'import json; print(__name__); ours = 1' >$(echo /tmp/env/lib/*/site-packages)/sitecustomize.py"
    )
    use = "/tmp/env/bin/python -c 'from sitecustomize import ours'"
    job = await start(f"{VENV} -c ''; {own}; {use}")
    assert (await job.finish(), job.stdout, job.launch.stderr.read_text()) == (SUCCESS, "sitecustomize\n", "")


@pytest.mark.parametrize("version", ["3.7", "3.12", "3.14t"])
async def test_another_version_of_python_has_the_module_among_its_users_packages(start, version):
    folder = f"$PYTHONUSERBASE/lib/python{version}/site-packages"
    job = await start(f"ls {folder}/tidepool/guest.py")
    assert await job.finish() == SUCCESS
