"""A job's next host may have other locales, another order in its folders, or narrower positions in them."""

import os
import shutil
import subprocess
import tempfile
from dataclasses import replace
from itertools import count
from pathlib import Path

import pytest

from tests.containers.small import make_root
from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.snapshot import host_files
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import Bundle

LISTER = """
import ctypes
libc = ctypes.CDLL(None)
libc.opendir.restype = libc.readdir.restype = libc.telldir.restype = ctypes.c_long
os.mkdir("d")
for i in range(3000): open(f"d/old{i}", "w").close()
old = os.listdir("d")
move()
assert os.listdir("d") == old
for i in range(3000): open(f"d/new{i}", "w").close()
order, seen = os.listdir("d"), []
assert order[:3000] == old and len(order) == len(set(order)) == 6000
folder = ctypes.c_long(libc.opendir(b"d"))
def name(): return ctypes.string_at(libc.readdir(folder) + 19)
for place, its in [(libc.telldir(folder), name()) for _ in order][::500]:
    libc.seekdir(folder, ctypes.c_long(place))
    assert name() == its
libc.closedir(folder)
for entry in os.scandir("d"):
    seen.append(entry.name)
    os.unlink(entry)
    if len(seen) in (1500, 4500): move()
print(seen == order)
"""


@pytest.fixture
def narrow_disk(tmp_path):
    """Without an index, ext4 refuses a folder's position past the largest file's size."""
    (at := tmp_path / "narrow").mkdir()
    script = f"truncate -s 20G {at}.disk && mkfs.ext4 -q -O ^dir_index,^has_journal -N 50000 {at}.disk"
    if subprocess.run(f"{script} && mount {at}.disk {at}", shell=True, capture_output=True).returncode:
        pytest.skip("needs to mount a disk")
    yield at
    subprocess.run(["umount", "--lazy", at], check=True)
    os.unlink(f"{at}.disk")


async def test_a_large_folder_is_listed_whole_where_positions_are_narrow(narrow_disk, start):
    job = await start(python=LISTER)
    job.folders = (narrow_disk / str(number) for number in count())
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert (result.stderr, result.stdout) == ("", "True\n")


async def test_a_listing_that_began_on_another_disk_goes_on_where_positions_are_narrow(narrow_disk, start):
    program = """
os.mkdir("d")
for i in range(3000): open(f"d/old{i}", "w").close()
move()
for i in range(3000): open(f"d/new{i}", "w").close()
order, listings = os.listdir("d"), {count: os.scandir("d") for count in (1500, 4500, 6000)}
seen = {count: [next(its).name for _ in range(count)] for count, its in listings.items()}
move(), move()
print([seen[count] + [each.name for each in its] == order for count, its in listings.items()])"""
    job = await start(python=program)
    narrow = (narrow_disk / str(number) for number in count())
    while await job.at_move():
        await job.restore(await job.save())
        job.folders = narrow
        job.go_on()
    result = await job.finish()
    assert result.stdout == "[True, True, True]\n", result.outcome


async def test_a_host_with_such_a_disk_takes_no_snapshots(narrow_disk):
    with pytest.raises(TidepoolError, match="dir_index"):
        await SnapshotRuntime().probe(narrow_disk)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4202: which is why")
async def test_also_between_two_names_that_a_narrow_position_cannot_tell_apart(narrow_disk, start):
    program = """import ctypes
os.mkdir("d"), os.mkdir("d/old"), move(), os.mkdir("d/33271"), os.mkdir("d/35090")
folder, entry = os.open("d", os.O_DIRECTORY), ctypes.create_string_buffer(32)
def name(): return ctypes.CDLL(None).syscall(217, folder, entry, 32) and entry[19:24]
while not (first := name()).isdigit(): pass
move(); print(name() != first)"""
    job = await start(python=program)
    narrow = (narrow_disk / str(number) for number in count())
    while await job.at_move():
        await job.restore(await job.save())
        job.folders = narrow
        job.go_on()
    assert (await job.finish()).stdout != "False\n"


@pytest.mark.xfail(strict=True, raises=Declined, reason="227: the next host's ext4 could not make them")
async def test_a_file_with_65001_names_is_saved(start):
    program = "open('f', 'w').close(); [os.link('f', str(n)) for n in range(65_000)]; move()"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        job = await start(python=program, folders=(Path(memory, str(number)) for number in count()))
        assert await job.at_move()
        await job.rehearse()


async def test_a_folder_in_a_containers_usr_keeps_its_order(start):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, tempfile.TemporaryDirectory() as disk:
        for top in (memory, disk):
            make_root(root := Path(top, "image/root"))
            root.with_name("variables").write_text("")
            (root / "usr/genes").mkdir()
            for number in range(30):
                (root / f"usr/genes/{number}").touch()
        listing = "echo $(find /usr/genes -type f)"
        script = f"{listing}; : >waiting; while [ -e waiting ]; do :; done; {listing}"
        launch = {"container": Path(disk, "image")}
        job = await start(["sh", "-c", script], container=Bundle("0" * 64, 0), launch=launch)
        assert await job.at_move()
        await job.restore(replace(await job.save(), container=Path(memory, "image")))
        job.go_on()
        before, after = (await job.finish()).stdout.splitlines()
    assert before == after and len(before.split()) == 30


async def test_a_locale_that_did_not_travel_is_still_found_among_other_locales(start, tmp_path, monkeypatch):
    for name in ("first/xx_XX.utf8", "second/xx_XX.utf8", "second/C.other", "second/yy_YY.utf8"):
        shutil.copytree("/usr/lib/locale/C.utf8", tmp_path / name)
    shown = host_files.HostFiles.locales

    def become_host(name):
        def path(*parts):
            return tmp_path / name if parts == (host_files.LOCALES,) else Path(*parts)

        monkeypatch.setattr(host_files, "Path", path)
        monkeypatch.setattr(host_files.HostFiles, "locales", lambda it: shown(it) or tmp_path / name)

    monkeypatch.setattr(host_files, "ALL_LOCALES_BYTES", 0)
    become_host("first")
    counts = "for each in xx_XX yy_YY; do printf é | LC_ALL=$each.UTF-8 wc -m; done"
    job = await start(python=f"for _ in range(3): os.system('{counts}'); move()")
    while await job.at_move():
        saved = await job.save()
        become_host("second")
        await job.restore(saved)
        job.go_on()
    assert (await job.finish()).stdout.split() == ["1", "2"] * 3


@pytest.mark.skipif(os.getuid() != 0, reason="needs to set its groups")
async def test_a_jobs_groups_do_not_follow_its_agents(start, monkeypatch):
    job = await start(python="ask = lambda: os.system('id -G'); ask(), move(), ask()")
    assert await job.at_move()
    words = ["setpriv", f"--reuid={bubblewrap.JOB_USER}", f"--regid={bubblewrap.JOB_USER}", "--groups=11,12"]
    monkeypatch.setattr(bubblewrap, "_as_job_user", lambda _: words)
    await job.restore(await job.save())
    job.go_on()
    before, after = (await job.finish()).stdout.splitlines()
    assert before == after
