"""Jobs that print "well" if no move has harmed them."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from drills.platforms.worker import Host, Turn

_RESTLESS = {"job.c": Path(__file__).with_name("restless.c").read_bytes()}
_NUMPY = b"""import numpy, os
square = numpy.random.default_rng(1).random((80, 80))
first = square @ square
while not os.path.exists("stop"):
    assert (square @ square == first).all()
    open("ready", "w").close()
print("well")
"""
_JAVA = b"""class Job { public static void main(String[] words) throws Exception {
    for (double first = 0; !new java.io.File("stop").exists(); new java.io.File("ready").createNewFile()) {
        double sum = 0;
        for (int at = 0; at < 200000; at++) sum += Math.sqrt(at) * Long.bitCount(at);
        if (first != 0 && sum != first) throw new Error();
        first = sum;
    }
    System.out.println("well");
} }
"""
_MIXED = b"""import fcntl, multiprocessing, os, select, socket, sqlite3, tempfile, threading, time
pool, database, deleted = multiprocessing.Pool(2), sqlite3.connect("db"), tempfile.TemporaryFile()
database.executescript("pragma journal_mode = wal; create table rows (n)")
ours = socket.create_connection((server := socket.create_server(("127.0.0.1", 0))).getsockname())
theirs, (out, into), counts = server.accept()[0], os.pipe(), []
(writer := threading.Thread(target=lambda: counts.append(os.write(into, bytes(10**6))))).start()
threading.Thread(target=lambda: counts.append(select.poll().poll(10**9)), daemon=True).start()
fcntl.flock(deleted, fcntl.LOCK_EX)
inode, rows, clocks = os.stat("db").st_ino, 0, (0, 0)
while not os.path.exists("stop"):
    ours.send(b"x"); deleted.write(theirs.recv(1)); rows += sum(pool.map(abs, [-1, 0]))
    database.execute("insert into rows values (1)"); database.commit()
    before, clocks = clocks, (time.monotonic(), time.process_time())
    assert before[0] <= clocks[0] and before[1] <= clocks[1] and os.stat("db").st_ino == inode
    open("ready", "w").close(); time.sleep(0.02)
assert open(out, "rb").read(10**6) == bytes(10**6) and not writer.join() and counts == [10**6]
assert [(rows,)] == database.execute("select count(*) from rows").fetchall() and deleted.tell() == rows
pool.terminate()
print("well")
"""
_SIBLINGS = b"""import ctypes, os, time
if not (first := os.fork()):
    ctypes.CDLL(None).prctl(0x59616D61, ctypes.c_long(-1), 0, 0, 0)  # PR_SET_PTRACER, as MPI's ranks ask
    open("asked", "w").close(); time.sleep(10**6)
while not os.path.exists("asked"): time.sleep(0.02)
while not os.path.exists("stop"):
    assert not os.system(f": </proc/{first}/mem")
    open("ready", "w").close(); time.sleep(0.2)
print("well" * (not os.system(f": </proc/{first}/mem"))); os.kill(first, 9)
"""
_LOCKS = b"""import ctypes, fcntl, os, time
open("f", "wb").write(bytes(4096))
for number in range(3):
    if not os.fork():
        ctypes.CDLL(None).mmap(None, 4096, 3, 1, mapped := os.open("f", 2), ctypes.c_long(0))
        os.close(mapped)
        fcntl.flock(os.open("f", 2), fcntl.LOCK_SH); open(f"{number}", "w").close()
        while not os.path.exists("stop"): time.sleep(0.02)
        os._exit(0)
    while not os.path.exists(f"{number}"): time.sleep(0.02)
while not os.path.exists("stop"): open("ready", "w").close(); time.sleep(0.02)
assert not any(os.wait()[1] for _ in range(3))
fcntl.flock(os.open("f", 2), fcntl.LOCK_EX | fcntl.LOCK_NB)
print("well")
"""
JOBS = {
    "locks": Turn("exec python3 job.py", {"job.py": _LOCKS}),
    "yama": Turn("exec python3 job.py", {"job.py": _SIBLINGS}),
    "mixed": Turn("python3 job.py | cat", {"job.py": _MIXED}),
    "clocks": Turn("gcc job.c -lm -Wl,-z,lazy && exec ./a.out", _RESTLESS),
    "signals": Turn("gcc job.c -lm -Wl,-z,lazy && exec ./a.out signals", _RESTLESS),
    "openblas": Turn("exec python3 job.py", {"job.py": _NUMPY}),
    "java": Turn("unset JAVA_TOOL_OPTIONS; javac Job.java && exec java -Xmx64m Job", {"Job.java": _JAVA}),
}


def travel(job: Turn, route: Sequence[Host]) -> tuple[str, list[str]]:
    """What went wrong, if anything, and why any snapshots were declined."""
    declines = []
    for moves, host in enumerate(route):
        answer = host.run(replace(job, is_last=moves == len(route) - 1))
        declines += answer.declines
        if not answer.snapshot:
            break
        job = replace(job, snapshot=answer.snapshot)
    return "" if answer.output == "well\n" else f"after {moves} moves: {answer.output!r}", declines
