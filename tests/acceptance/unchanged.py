"""A job with no checkpoint code, for tests on real pools.

Its lines are a chain with fresh randomness, which only its memory holds. It runs until it is told something.
"""

import hashlib
from contextlib import suppress
from pathlib import Path

PROGRAM = """
import hashlib, os, sys, time
chain = ""
def until(word, each=lambda: None):
    global chain
    while not os.path.exists(f"/tmp/{word}-{os.environ['TIDEPOOL_JOB']}"):
        each()
        chain = hashlib.sha1((chain + (nonce := os.urandom(4).hex())).encode()).hexdigest()
        os.write(1, f"{nonce} {chain}\\n".encode())
        time.sleep(0.05)
"""
PLAIN = "until('finish')"
ENDING = "\nopen('answer', 'w').write(chain)"


def submit(world, *flags, body=PLAIN, every="1s"):
    flags = ("--checkpoint=snapshot", f"--checkpoint-every={every}", *flags)
    return world.submit(*flags, "--", "python3", "-c", PROGRAM + body + ENDING)


def tell(world, job, word, until, known_as=None):
    """Says it to whichever host has the job, until its status meets the condition."""

    def is_done(view):
        for pid in world.job_processes(view.host) if view.host and not until(view) else ():
            with suppress(OSError):
                if Path(f"/proc/{pid}/cwd").readlink() == Path("/work"):
                    Path(f"/proc/{pid}/root/tmp/{word}-{known_as or job}").touch()
        return until(view)

    return world.status(job, is_done)


def finish(world, job, resuming=()):
    """Ends it, and checks that its output and result are of one unbroken run. Returns its instances."""
    last = tell(world, job, "finish", lambda view: view.is_over, known_as=[*resuming, job][0])
    assert last.state == "succeeded", (last.reason, world.run("logs", "--stderr", job).stdout)
    heads = [""]  # that it may have had. A job's output goes on past the checkpoint that another resumes.
    for each in (*resuming, job):
        lines = [line.split() for line in world.run("logs", each).stdout.splitlines()]
        for nonce, link in lines:
            assert link in (hashlib.sha1((head + nonce).encode()).hexdigest() for head in heads)
            heads = [link]
        heads = heads if each == job else [link for _, link in lines]
    world.client.fetch(job, world.folder / job)
    assert (world.folder / job / "answer").read_text() in filter(None, heads)
    return [each for each in world.instances(job) if not each.on_trial]


def saved_with_output(world, job):
    return world.status(job, lambda view: view.saved_checkpoint and view.output_bytes and view.host)


def agent_of(world, host):
    return world.pool.process(world.pool.select([host])[0]).pid
