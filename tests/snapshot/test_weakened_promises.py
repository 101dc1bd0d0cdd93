"""What 0.4.0 let a job rely on, and snapshots do not yet keep."""

import pytest

CASES = {
    "attributes": """open("f", "w").close()
try: os.setxattr("f", "user.a", b"1")
except OSError: pass
move(), print(os.listxattr("f") == ["user.a"])""",
    "stop": """if not (child := os.fork()):
    os.kill(os.getpid(), signal.SIGSTOP)
os.waitpid(child, os.WUNTRACED), move()
print(os.waitpid(child, os.WUNTRACED | os.WNOHANG) == (0, 0)), os.kill(child, 9)""",
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4701: the manual admits it")
@pytest.mark.parametrize("name", CASES)
async def test_a_restored_job_finds_what_it_would_outside(moved, name):
    assert await moved("import os, signal\n" + CASES[name]) == "True\n"
