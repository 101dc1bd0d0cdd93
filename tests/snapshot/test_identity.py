"""What a job sees of its files and processes across restores, each on another file system."""

import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from textwrap import dedent

import pytest

from tidepool.drivers.snapshot.layout import IDENTITIES, IMAGE
from tidepool.model.job import Cause, Outcome

HERE = Path(__file__).parent
SHELL = "set -eo pipefail; move() { : >/work/waiting; while [ -e /work/waiting ]; do sleep 0.02; done; }\n"
TREE = "mkdir -p t/{a,b}/{1..9}; for d in t/*/*; do for i in {1..30}; do echo $d$i >$d/$i; done; done\n"


@pytest.fixture(scope="module")
def disks():
    """The usual disk and tmpfs. Root adds XFS and btrfs."""
    with ExitStack() as stack:
        found = [Path(stack.enter_context(tempfile.TemporaryDirectory(dir=at))) for at in (None, "/dev/shm")]
        for kind in ("xfs", "btrfs") * (os.geteuid() == 0):
            (at := found[0] / kind).mkdir()
            script = f"truncate -s 20G {at}.disk && mkfs.{kind} -q {at}.disk && mount {at}.disk {at}"
            if not subprocess.run(script, shell=True, capture_output=True).returncode:
                stack.callback(subprocess.run, ["umount", "--lazy", at], check=True)
                found.append(at)
        yield found


@pytest.fixture
def tour(start, disks):
    """Like `moved`, but each restore is on the next file system."""

    async def tour(script=None, python="", first=0, **options):
        def folders(turn):
            return (Path(tempfile.mkdtemp(dir=disks[turn % len(disks)])) / "job" for _ in count())

        command = script and SHELL + dedent(script)
        job = await start(command, python=dedent(python), folders=folders(first), **options)
        while await job.at_move() and (saved := await job.save()):
            job.folders = folders(first + job.saves)
            await job.restore(saved)
            job.go_on()
        result = await job.finish()
        assert (result.stderr, result.outcome) == ("", Outcome(Cause.EXITED, 0)), (
            f"{result.outcome}\n{result.stderr}{result.stdout}"
        )
        assert job.saves
        return result.stdout

    return tour


def built(tmp_path, command, source):
    if not shutil.which(command.split()[0]):
        pytest.skip(f"needs {command.split()[0]}")
    environment = os.environ | {"GOCACHE": str(tmp_path / "cache")}
    subprocess.run([*command.split(), "-o", tmp_path / "built", source], check=True, env=environment)
    return (tmp_path / "built").read_bytes()


@pytest.mark.parametrize(
    "command", ["cc", "cc -static", "cc -DRAW", "musl-gcc -static", "cc -fsanitize=address", "go build"]
)
async def test_a_program_sees_no_change_however_it_was_built(tour, tmp_path, command):
    probe = built(tmp_path, command, HERE / f"identity_probe.{'go' if command == 'go build' else 'c'}")
    script = "env -i ./probe; mkdir again; cd again; env -i ../probe"
    assert await tour(script, inputs={"probe": probe}) == "same\nsame\n"


@pytest.mark.parametrize("first", range(4))
async def test_a_folder_that_changes_in_mid_listing_lists_each_lasting_name_once(tour, first):
    python = """
        os.mkdir("d"); os.chdir("d")
        for round in "ab":
            for i in range(3000): open(f"{round}{i}", "w").close()
            order, seen = os.listdir(), []
            for at, entry in enumerate(os.scandir()):
                seen.append(entry.name)
                assert entry.inode() == os.stat(entry.name).st_ino
                if at % 3: os.unlink(entry.name)
                if at % 1300 == 5: open(f"new{round}{at}", "w").close(); move()
            assert len(set(seen)) == len(seen)
            assert [name for name in seen if not name.startswith("new" + round)] == order
        """
    await tour(python=python, first=first)


@pytest.mark.parametrize("first", range(4))
async def test_a_place_from_telldir_holds_even_if_its_name_was_removed(tour, first):
    script = """
        mkdir d; touch d/{1..400}; export -f move
        for round in 1 2; do touch d/$round-{1..100}; perl -e '
            opendir D, "d"; my (@places, @names);
            while (push(@places, telldir D), defined($_ = readdir D)) { push @names, $_ }
            unlink "d/$names[$_]" for 100, 450; system "bash", "-c", "move";
            for my $i (0 .. $#places) {
                seekdir D, $places[$i];
                readdir(D) eq $names[$i + ($i == 100 || $i == 450)] or die "at $i" }'
        done
        """
    await tour(script, first=first)


async def test_every_kind_of_file_keeps_its_identity_and_no_new_one_shares_it(tour, tmp_path):
    python = """
        import socket, subprocess, tempfile
        tops = "/work/w /tmp /var/tmp /dev/shm".split()
        os.mkdir("w")
        kept = [*socket.socketpair(), tempfile.TemporaryFile(), open("/usr/bin/env")]
        held = [os.pipe()[0], os.memfd_create("m"), 0, *(each.fileno() for each in kept)]
        paths = ["/", "/usr", "/etc/passwd", "/software/f", "/data/set/f"]
        def look():
            shown = subprocess.check_output(["stat", "-c", "%n %d %i %h %z %w %s %b", *paths], text=True)
            numbers = [(s.st_dev, s.st_ino, s.st_ctime_ns) for s in map(os.stat, held + paths)]
            return shown.splitlines(), numbers
        for round in range(5):
            for top in tops:
                os.mkdir(folder := f"{top}/{round}")
                for i in range(60): open(f"{folder}/{i}", "w").close()
                for i in range(0, 60, 2): os.unlink(f"{folder}/{i}")
                os.link(f"{folder}/1", f"{folder}/link")
                paths += [folder, *(f"{folder}/{i}" for i in range(1, 60, 2))]
                assert os.stat(folder).st_dev == os.stat(top).st_dev
                assert os.path.samefile(f"{top}/0/1", f"{top}/0/link")
            before = look()
            assert len({each[:2] for each in before[1]}) == len(before[1])
            move()
            for old, new in zip(before, look()): assert old == new, set(old) ^ set(new)
            os.chmod(paths[-1], 0o600)
            assert os.stat(paths[-1]).st_ctime_ns > before[1][-1][2]
        """
    for name in ("software", "set"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "f").touch()
    await tour(python=python, launch={"software": tmp_path / "software", "data": {"set": tmp_path / "set"}})


@pytest.mark.parametrize(
    "command",
    [
        "find t -printf '%p %i %D %C@ %n %s %300m\\n'",
        "find /usr/lib/python3* -xdev -printf '%p %100s\\n' | sort",
        "tar c t",
        "du -a --time --time-style=+%400Y t",
        "rm -rf copy; cp -av t$(printf '/.%.0s' {1..200}) copy; diff -r t copy",
        "rm -rf copy; rsync -aH --out-format='%n%400l' t/ copy | grep -v created; diff -r t copy",
    ],
)
async def test_a_tool_that_is_moved_in_mid_walk_prints_the_same(tour, command):
    script = f"""
        ln t/a/1/1 t/b/9/link; walk() {{ {command}; }}
        walk >/tmp/before
        walk | {{ for i in 1 2 3; do move; head -c 20000; done; cat; }} >/tmp/after
        cmp /tmp/before /tmp/after
        """
    await tour(TREE + dedent(script))


async def test_git_make_tail_and_sqlite_see_nothing_replaced(tour):
    script = """
        cd t; git init -q; git add .; printf 'out: a/1/1\\n\\tcp $< $@\\n' >Makefile; make -s
        echo one >log; tail -F ---disable-inotify -s 0.01 --max-unchanged-stats=0 log >followed & tail=$!
        export -f move; python3 -c 'if 1:
            import sqlite3, subprocess
            db = sqlite3.connect("db", isolation_level=None); db.execute("create table t (x)")
            for i in range(3): subprocess.run(["bash", "-c", "move"]); db.execute("insert into t values (1)")'
        git diff-files --name-only; make -q
        echo two >>log; until grep -q two followed; do sleep 0.02; done; kill $tail; cat followed
        """
    assert await tour(TREE + dedent(script)) == "one\ntwo\n"


async def test_the_loader_takes_no_library_for_another(tour, tmp_path):
    python = """
        import ctypes, shutil
        loaded = {}
        for round in range(4):
            for i in range(20):
                shutil.copy("library", name := f"./{round}-{i}.so")
                loaded[name] = ctypes.CDLL(name)
                assert loaded[name].count() == 1
            for i in range(10): os.unlink(f"./{round}-{i}.so")
            move()
            os.link(name, name + ".link")
            assert ctypes.CDLL(name + ".link").count() == 2
        """
    (tmp_path / "count.c").write_text("int count(void) { static int calls; return ++calls; }")
    await tour(python=python, inputs={"library": built(tmp_path, "cc -shared -fPIC", tmp_path / "count.c")})


async def test_a_parent_still_knows_its_worker_and_what_that_has_spent(tour):
    python = """
        def fields(text): return [int(each) for each in text.rpartition(b")")[2].split()[1:]]
        def look(pid): return fields(open(f"/proc/{pid}/stat", "rb").read())
        awaited, go = os.pipe()
        if not (worker := os.fork()):
            while time.process_time() < 0.3: pass
            os.read(awaited, 1); os._exit(0)
        while sum(look(worker)[10:12]) < 28: time.sleep(0.01)
        before, held = look(worker), os.open("/proc/self/stat", os.O_RDONLY)
        start = fields(os.pread(held, 999, 0))[18]
        for _ in range(2):
            move()
            assert look(worker)[18] == before[18] and 28 <= sum(look(worker)[10:12]) < 100
            assert fields(os.pread(held, 999, 0))[18] == start
        os.write(go, b"x")
        assert 0.3 <= sum(os.wait4(worker, 0)[2][:2]) < 1
        for _ in range(2):
            assert 0.28 <= sum(os.times()[2:4]) < 1 and 28 <= sum(fields(os.pread(held, 999, 0))[12:14]) < 100
            move()
        """
    await tour(python=python)


async def test_a_signal_still_ends_every_call_that_waits(tour):
    python = """
        import fcntl, signal, socket, subprocess, threading
        def ring(*_): raise KeyError
        signal.signal(signal.SIGALRM, ring)
        move()
        os.mkfifo("fifo"); pipe = os.pipe(); os.write(pipe[1], bytes(65536)); pair = socket.socketpair()
        lock = threading.Lock(); lock.acquire(); fcntl.flock(first := open("lock", "w"), fcntl.LOCK_EX)
        holder = "from fcntl import *; lockf(f := open('range', 'w'), LOCK_EX); print(flush=True); input()"
        child = subprocess.Popen(["python3", "-c", holder], stdin=-1, stdout=-1); child.stdout.readline()
        for wait in (
            lambda: os.read(os.pipe()[0], 1), lambda: os.write(pipe[1], b"x"), lambda: open("fifo"), os.wait,
            lambda: os.wait3(0), lambda: pair[0].recv(1), socket.create_server(("127.0.0.1", 0)).accept,
            lock.acquire, lambda: fcntl.flock(open("lock"), fcntl.LOCK_EX), signal.pause,
            lambda: fcntl.lockf(open("range", "w"), fcntl.LOCK_EX),
        ):
            try: signal.setitimer(signal.ITIMER_REAL, 0.03); wait(); time.sleep(0)
            except KeyError: print(end="x")
        child.communicate(b"\\n"); os.unlink("fifo")
        """
    assert await tour(python=python) == "x" * 11


async def test_a_few_changes_among_many_files_change_few_pages_of_the_records(start):
    script = "mkdir d; (cd d; seq 5000 | xargs touch); move; rm d/17; touch d/4000 d/new{1..50}; move"
    job, saved = await start(SHELL + script), []
    while await job.at_move():
        saved.append(((await job.save()).directory / IMAGE / IDENTITIES).read_bytes())
        job.go_on()
    pages = [[content[at : at + 4096] for at in range(0, len(content), 4096)] for content in saved]
    assert len(pages[0]) > 130
    assert 0 < len(set(pages[1]) - set(pages[0])) < 15


async def test_a_working_folder_whose_names_fill_over_half_of_the_index_is_restored(moved):
    program = (
        "os.system('seq 5000 | xargs touch'); names = os.listdir(); move(); print(os.listdir() == names)"
    )
    assert await moved(program) == "True\n"
