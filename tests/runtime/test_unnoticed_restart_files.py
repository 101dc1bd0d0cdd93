"""Restart files that the host does not see finished. Each test asserts the right behaviour."""

import os
import shutil
import subprocess

import pytest

from tidepool.host.runtime.interface import SafePoint

pytestmark = [
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 221: a restart file goes unnoticed"),
    pytest.mark.skipif(os.uname().machine != "x86_64", reason="the programs are written for x86_64"),
]

NARROW = r"""
static long call(long number, long a, long b, long c) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}
void _start(void) {
    long file = call(5, (long)"state", 0101, 0644);
    call(4, file, (long)"1", 1), call(6, file, 0, 0), call(1, 0, 0, 0);
}
"""
RING = r"""
#include <fcntl.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    struct io_uring_params is = {0};
    int ring = syscall(425, 1, &is), file = open("new", O_WRONLY | O_CREAT, 0644);
    if (ring < 0 || write(file, "1", 1) < 0 || close(file)) return 1;
    char *queue = mmap(0, 4096, 3, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entry = mmap(0, 4096, 3, MAP_SHARED, ring, IORING_OFF_SQES);
    *entry = (struct io_uring_sqe){
        .opcode = IORING_OP_RENAMEAT, .fd = AT_FDCWD, .addr = (long)"new",
        .len = AT_FDCWD, .off = (long)"state"};
    ++*(unsigned *)(queue + is.sq_off.tail);
    return syscall(426, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) != 1;
}
"""


@pytest.mark.parametrize(
    ("source", "flags"),
    [(NARROW, ["-m32", "-static", "-nostdlib", "-fno-pie"]), (RING, [])],
    ids=["32-bit", "io_uring"],
)
async def test_a_finished_restart_file_is_a_safe_point(start, tmp_path, source, flags):
    (work := tmp_path / "built").mkdir()
    command = ["gcc", *flags, "-xc", "-", "-o", "save"]
    if not shutil.which("gcc") or subprocess.run(command, input=source.encode(), cwd=work).returncode:
        pytest.skip("needs gcc")
    job = await start(["./save"], work=work, restart_files=("state",))
    job.sandbox.set_wanted(True)
    event = await job.sandbox.next_event()
    if not (work / "state").exists():
        pytest.skip("this kernel does not run such a program")
    assert isinstance(event, SafePoint)
