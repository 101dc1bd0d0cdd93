"""Ordinary programs end alike, whether or not they are saved and restored."""

# ruff: noqa: E501
import shutil
import subprocess

import pytest

THREADS = """
import hashlib, tempfile, time
from concurrent.futures import ThreadPoolExecutor
def step(i):
    time.sleep(0.01)
    return hashlib.sha256(b"%d" % i).hexdigest()
deleted = tempfile.TemporaryFile("w+")
for line in ThreadPoolExecutor(2).map(step, range(200)):
    print(line); deleted.write(line)
deleted.seek(0)
print(hashlib.md5(deleted.read().encode()).hexdigest())
"""


async def test_threads_behind_a_buffered_pipeline(exact):
    result = await exact("python3 job.py | grep -v aaa | tee log", inputs={"job.py": THREADS})
    assert len(result.stdout.split()) > 190


POOL = """
import multiprocessing, sys, time
from multiprocessing import shared_memory
def begin(*given):
    global lock, memory
    lock, memory = given
def step(i):
    with lock:
        count = memory.buf[0]; time.sleep(0.005); memory.buf[0] = count + 1
    return i * i
if __name__ == "__main__":
    context, memory = multiprocessing.get_context(sys.argv[1]), shared_memory.SharedMemory(create=True, size=8)
    with context.Pool(3, begin, (context.Lock(), memory), maxtasksperchild=40) as pool:
        print(sum(pool.imap(step, range(200))), memory.buf[0])
    memory.unlink()
"""
SQLITE = """
import os, sqlite3, sys, time
db = sqlite3.connect("/tmp/db"); db.executescript(f"pragma journal_mode={sys.argv[1]}; create table t(n)"); db.close()
child = os.fork()
db = sqlite3.connect("/tmp/db", timeout=100, isolation_level=None); db.execute("pragma synchronous=off")
for _ in range(100):
    db.execute("begin immediate"); db.execute("insert into t select count(*) from t"); time.sleep(0.005)
    db.execute("commit")
if child:
    os.wait(); print(*db.execute("select count(distinct n) from t").fetchone())
"""
RING = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static long data[50000];
int main(int count, char **words) {
    int rank;
    MPI_Init(&count, &words); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 150; step++) {
        for (int i = 0; i < 50000; i++) data[i] = (data[i] * 31 + rank + i) % 1000003;
        if (rank == step % 4) usleep(5000);
        MPI_Sendrecv_replace(data, step % 2 ? 50000 : 9, MPI_LONG, (rank + 1) % 4, 0, (rank + 3) % 4, 0,
                             MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    for (int i = 1; i < 50000; i++) data[0] += data[i];
    MPI_Allreduce(MPI_IN_PLACE, data, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (getenv("UCX_TLS")) { /* over TCP, MPICH 4.0 hangs in MPI_Finalize on any machine */
        if (!rank) fprintf(fopen("sum", "w"), "%ld\\n", data[0]), fflush(NULL);
        close(2);
        return rank ? pause() : MPI_Abort(MPI_COMM_WORLD, 0);
    }
    if (!rank) printf("%ld\\n", data[0]);
    return MPI_Finalize();
}
"""
JAVA = """class Job { public static void main(String[] words) {
    System.out.println(java.util.stream.LongStream.range(0, 100).parallel().map(n -> {
        java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
        return new java.util.Random(n).longs(20_000).boxed().toList().hashCode();
    }).sum());
}}"""
CLUSTER = """workers <- parallel::makeCluster(2)
draw <- function(n) { set.seed(n); Sys.sleep(0.03); rnorm(20000) }
print(sum(unlist(parallel::clusterApplyLB(workers, 1:50, draw)))); parallel::stopCluster(workers)"""


def needs(program):
    if not shutil.which(program, path="/usr/bin"):
        pytest.skip(f"{program} is not installed")


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
async def test_multiprocessing(exact, method):
    assert (
        await exact(["python3", "job.py", method], inputs={"job.py": POOL}, gap=0.2, may_decline=True)
    ).stdout == "2646700 200\n"


@pytest.mark.parametrize("journal", ["wal", "delete"])
async def test_two_writers_of_sqlite(exact, journal):
    assert (await exact(["python3", "-c", SQLITE, journal])).stdout == "200\n"


@pytest.mark.parametrize(
    "command",
    [
        "mpirun.openmpi",
        "mpirun.openmpi --mca btl tcp,self --mca btl_tcp_if_include lo",
        "mpirun.mpich",
        "mpirun.mpich -genv MPIR_CVAR_NOLOCAL 1",
        "mpirun.mpich -genv MPIR_CVAR_NOLOCAL 1 -genv UCX_TLS tcp",
    ],
)
async def test_four_ranks_in_mid_exchange(exact, tmp_path, command):
    needs(compiler := command.split()[0].replace("mpirun", "mpicc"))
    subprocess.run([compiler, "-xc", "-", "-o", tmp_path / "ring"], input=RING, text=True, check=True)
    inputs = {"ring": (tmp_path / "ring").read_bytes()}
    # Open MPI gives its last message 2 s, and TCP may time each attempt to send it into another dump.
    patient = "OMPI_MCA_orte_allowed_exit_without_sync=1"
    then = " && cat sum" * ("UCX_TLS" in command)
    result = await exact(
        f"{patient} {command} -np 4 ./ring{then}",
        inputs=inputs,
        gap=0.25,
        may_decline=True,
        lost_after=[0.8],
    )
    assert int(result.stdout)


async def test_java(exact):
    needs("javac")
    result = await exact(
        "java Job.java", inputs={"Job.java": JAVA}, gap=0.25, cores=2, lost_after=[0.15, 0.3]
    )
    assert int(result.stdout)


async def test_java_starts_programs_without_the_helper_that_an_update_replaces(start):
    needs("javac")
    source = """class Job { public static void main(String[] words) throws Exception {
        var mechanism = new ProcessBuilder("true").start().getClass().getDeclaredField("launchMechanism");
        mechanism.setAccessible(true); System.out.print(mechanism.get(null)); }}"""
    job = await start(
        "java --add-opens java.base/java.lang=ALL-UNNAMED Job.java", inputs={"Job.java": source}
    )
    assert (await job.finish()).stdout == "FORK"


async def test_a_socket_cluster_of_r(exact):
    needs("Rscript")
    # R warns if it is restored while it reads that file, which the guarantees allow.
    script = 'set -o pipefail; Rscript -e "$0" 2>&1 | sed "/^WARNING: Error parsing .proc.self.maps!$/d"'
    assert (await exact(["bash", "-c", script, CLUSTER], gap=0.3, may_decline=True)).stdout.startswith("[1] ")


async def test_a_loop_on_the_cpu_clock(exact):
    program = (
        "last = 0\nwhile last < 1.5:\n    before, last = last, time.process_time()\n    assert before <= last"
    )
    await exact(python=program, gap=0.05, moves=8, may_decline=True)


async def test_a_shell_that_forks_all_the_time(exact):
    script = "for n in $(seq 400); do echo $n | (cat; echo $(basename a/$n) &) | sort; done | cksum"
    await exact(script, gap=0.04, moves=5)
