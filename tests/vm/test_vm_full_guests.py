"""A guest that churns its disk. It boots one, as in test_vm_endings.py."""

import pytest

from tests.vm.test_vm_endings import MIB, finish, prepare, pytestmark  # noqa: F401
from tidepool.model.job import Cause, Outcome

# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 814: a guest's deleted files")
async def test_a_guest_is_not_charged_for_files_that_it_has_replaced(prepare):
    script = "for n in $(seq 40); do yes | dd of=new bs=1M count=40 iflag=fullblock; mv new state; done"
    assert await finish(await prepare(script, disk=200 * MIB)) == Outcome(Cause.EXITED, 0)
