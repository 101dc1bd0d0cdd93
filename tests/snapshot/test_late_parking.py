import asyncio

from tidepool.drivers.snapshot.calls import Calls

PROGRAM = """reader, writer = os.pipe()
if not os.fork():
    os.write(writer, bytes(3_000_000)), os._exit(0)
os.close(writer), os.read(reader, 1), move()
print(1 + len(open(reader, "rb").read()))"""


async def test_a_writer_that_had_no_cpu_before_the_dump_goes_on_after_a_restore(start, monkeypatch):
    """The engine lists only threads that are in a call, and a starved one has yet to reach its pause."""
    records, read = Calls._records, Calls._read

    def without_ours(calls):
        ours = {
            inner for each in calls._threads() for inner, thread in each.items() if thread in calls._parked
        }
        unlisted.update(ours)
        with monkeypatch.context() as patch:
            patch.setattr(Calls, "_read", lambda it: {k: v for k, v in read(it).items() if k not in ours})
            return records(calls)

    unlisted = set()
    monkeypatch.setattr(Calls, "_records", without_ours)
    job = await start(python=PROGRAM)
    await job.at_move()
    await job.save()  # which cuts the write, so that the agent follows its rest
    await job.restore(await job.save())
    job.go_on()
    assert unlisted
    assert (await asyncio.wait_for(job.finish(), 60)).stdout == "3000000\n"
