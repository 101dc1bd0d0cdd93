"""Watching a mapping for writes does not keep the kernel from joining it with what lay beside it."""

from tests.snapshot.test_memory import TOOLS

PROGRAM = f"""{TOOLS}
libc.mremap.restype = L
at = libc.mmap(L(0), L(64 * MIB), 0, PRIVATE, -1, L(0))
libc.madvise(L(at), 64 * MIB, 15)  # no huge pages
libc.mprotect(L(at), 40 * MIB, 3), put(at, b"x" * 40 * MIB)
libc.mprotect(L(at + P), P, 1)
move()
libc.mprotect(L(at), 64 * MIB, 3), put(at + 40 * MIB, b"y" * 24 * MIB)
assert (at := libc.mremap(L(at), L(64 * MIB), L(128 * MIB), 1)) != -1
print(get(at, 64 * MIB) == b"x" * 40 * MIB + b"y" * 24 * MIB)
"""


async def test_a_reserved_range_that_is_taken_up_bit_by_bit_can_be_remapped(start):
    job = await start(python=PROGRAM)
    assert await job.at_move()
    await job.rehearse()
    job.go_on()
    result = await job.finish()
    assert (result.stdout, result.stderr) == ("True\n", "")
