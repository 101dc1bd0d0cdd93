"""A restored job finds every kind of file as it left it, whether from a holder or from the vault."""

from tests.acceptance.unchanged import finish, saved_with_output, submit

ODD_FILES = r"""
import socket, stat, subprocess
def look(path):
    it = os.lstat(path)
    yield path, oct(it.st_mode), it.st_ino, it.st_mtime_ns, it.st_uid
    if stat.S_ISLNK(it.st_mode):
        yield path, os.readlink(path), it.st_nlink
    elif not stat.S_ISDIR(it.st_mode):
        yield path, it.st_size, it.st_nlink, it.st_atime_ns, it.st_blocks < 2048
    elif it.st_mode & 0o500 == 0o500:
        for name in os.listdir(path):
            yield from look(path + b"/" + name)
tops = [b"/work/odd", b"/tmp/odd", b"/dev/shm/odd"]
for top in tops:
    os.mkdir(top)
    os.chdir(top)
    os.mkdir("shut")
    for name in ("stale", "shut/stale"):
        socket.socket(socket.AF_UNIX).bind(name)
    for name in (b"\xff\xfe", b"a\nb", b" -*\\", b"n" * 255, "\u00e9".encode(), b"shut/inner"):
        open(name, "wb").write(name)
    subprocess.run('''set -e; mkdir -m 3775 shared empty; mkfifo -m 640 shared/pipe; ln shared/pipe pipe
        echo a > shared/a; ln shared/a hard; chmod 6755 hard; ln -s /nowhere soft; ln -P soft soft2
        truncate -s 1G sparse; echo end >> sparse; head -c 300K /dev/urandom > closed; chmod 0 closed shut
        touch -a -d @1234.5 hard closed stale sparse; touch -m -d @-99.25 closed''', shell=True, check=True)
os.chdir("/work")
(server := socket.socket(socket.AF_UNIX)).bind("/tmp/live")
server.listen()
before = [each for top in tops for each in look(top)]
until("finish")
after = [each for top in tops for each in look(top)]
assert before == after, set(before) ^ set(after)
socket.socket(socket.AF_UNIX).connect("/tmp/live")
for top in tops:
    os.chmod(top + b"/shut", 0o700)
    assert sorted(os.listdir(top + b"/shut")) == [b"inner", b"stale"]
"""


def test_odd_files_come_back_after_a_loss_and_in_a_resumed_job(up):
    world = up()
    job = submit(world, "--results=answer", body=ODD_FILES)
    before = saved_with_output(world, job)
    world.local("kill", before.host)
    world.local("start", before.host)
    world.restored(job, before)
    world.next_save(job)
    world.run("cancel", job)
    finish(world, world.run("rerun", job, "--resume").stdout.strip(), resuming=[job])
