"""A job's extended attributes come back, on any file system."""

import os
import struct

import pytest

from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot import plan


def access_list(user):
    entries = [(1, 7, -1), (2, 5, user), (4, 5, -1), (16, 5, -1), (32, 5, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *each) for each in entries)


EVERYWHERE = f"""
os.mkdir("folder"), os.symlink("nowhere", "link")
files = ["folder", "/tmp", b"folder/\\xff\\n", "/dev/shm/a", "locked", "deleted"]
for name in files[2:]: opened = os.open(name, os.O_CREAT | os.O_RDWR)
files[-1] = os.unlink("deleted") or opened
for at, each in enumerate(files):
    os.setxattr(each, b"user.\\xfe", bytes([at, 255])), os.setxattr(each, "user.e", b"")
for kind in "access", "default": os.setxattr("folder", "system.posix_acl_" + kind, {access_list(1000)})
def look():
    status = [os.stat(each) for each in files]
    names = [sorted(os.listxattr(each)) for each in files]
    return [(each.st_mode, each.st_ctime_ns) for each in status], names
def read(): return [{{name: os.getxattr(each, name) for name in os.listxattr(each)}} for each in files]
values, before = read(), os.chmod("locked", 0) or look()
move(), move()
print(look() == before, os.chmod("locked", 0o600) or read() == values)
os.removexattr("/tmp", "user.e"), move(), print(len(os.listxattr("/tmp")))
"""


async def test_attributes_and_access_lists_come_back(moved):
    assert await moved(EVERYWHERE) == "True True\n1\n"


async def test_they_pass_a_rehearsal_among_many_files(start):
    job = await start(python="os.system('seq 2500 | xargs touch')" + EVERYWHERE)
    await job.at_move()
    await job.rehearse()


async def test_a_watcher_does_not_hear_of_their_return(moved):
    program = """import ctypes, select
os.setxattr(".", "user.a", b"1"); libc = ctypes.CDLL(None)
libc.inotify_add_watch(queue := libc.inotify_init(), b".", 4)
move(); print(select.select([queue], [], [], 0)[0], os.listxattr("."))"""
    assert await moved(program) == "[] ['user.a']\n"


async def test_more_than_every_host_could_take_are_declined(start):
    job = await start(python="os.setxattr('.', 'user.a', bytes(3900)); move()")
    await job.at_move()
    with pytest.raises(Declined, match="'/work' has over 3,500 bytes"):
        await job.save()


async def test_a_list_that_the_hosts_folder_hands_down_is_left_behind(moved, tmp_path):
    os.setxattr(tmp_path, "system.posix_acl_default", access_list(4242))
    assert await moved("os.mkdir('a'); move(); print(os.listdir())") == "['a']\n"


async def test_they_outlast_a_loss_after_an_exit_with_85(start):
    program = """if not os.listdir():
    os.mkdir("a"), os.setxattr("a", "user.tag", b"1"), exit(85)
move(), print(os.listxattr("a")), os.removexattr("a", "user.tag"), move(), print(os.listxattr("a"))"""
    job = await start(python=program)
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    assert (await job.finish()).stdout == "['user.tag']\n[]\n"


async def test_so_do_those_that_0_5_saved_at_an_exit_with_85(start):
    job = await start(python='move(), print(os.getxattr(".", "user.tag"))')
    await job.at_move()
    saved = await job.save()
    plan.clear_image(saved.directory)
    (saved.directory / "image/extended-attributes").write_text('{"/work": {"user.tag": "31"}}')
    (saved.directory / "work/waiting").unlink()
    await job.restore(saved)
    await job.at_move()
    job.go_on()
    assert (await job.finish()).stdout == "b'1'\n"
