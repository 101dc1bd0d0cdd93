"""What 0.4.0 let a job rely on, and snapshots do not keep."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4701: Linux does not show a ring's requests")
async def test_a_job_can_keep_an_io_uring(moved):
    program = "import ctypes; ring = ctypes.CDLL(None).syscall(425, 1, ctypes.create_string_buffer(120))"
    assert await moved(f"{program}; move(); print(ring > 0)") == "True\n"
