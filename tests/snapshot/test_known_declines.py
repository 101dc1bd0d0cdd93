"""Ordinary jobs that are declined for as long as they run."""

import pytest

from tidepool.host.runtime.interface import Declined


@pytest.mark.xfail(strict=True, raises=Declined, reason="bug 2514: procfs escapes the newline")
async def test_a_mapped_file_with_a_newline_in_its_path(moved):
    await moved("""import mmap
file = open("two\\nlines", "w+"); file.truncate(9)
mapped = mmap.mmap(file.fileno(), 9)
move()""")


@pytest.mark.xfail(strict=True, raises=Declined, reason="bug 2514: CRIU looks for it in the current folder")
async def test_a_socket_that_was_bound_by_a_relative_path_from_another_folder(moved):
    await moved("""import socket
server = socket.socket(socket.AF_UNIX); server.bind("socket"); server.listen()
os.chdir("/tmp")
move()
socket.socket(socket.AF_UNIX).connect("/work/socket")""")


@pytest.mark.xfail(strict=True, raises=Declined, reason="bug 2514: a terminal's text cannot be put back")
async def test_a_terminal_with_unread_text(moved):
    await moved("""master, slave = os.openpty()
os.write(slave, b"line\\n")
move()
assert os.read(master, 9) == b"line\\r\\n"
""")
