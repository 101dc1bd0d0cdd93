"""What outlives a restored command is process 1's child, and at times its tracee as well."""

ORPHANS = """
import resource, signal
move()
command, (awaited, held) = os.getpid(), os.pipe()
for _ in range(60):
    if not os.fork():
        os.close(held); os.read(awaited, 1)
        while os.getppid() == command: time.sleep(0.001)
        os.times(); resource.getrusage(0); signal.signal(10, print); time.process_time(); os.listdir("/")
        os.write(1, b"."); os._exit(0)
os._exit(0)
"""


async def test_their_trapped_calls_go_on_while_others_end(start):
    job = await start(python=ORPHANS)
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    result = await job.finish()
    assert (result.stdout, result.outcome.detail) == ("." * 60, "")
