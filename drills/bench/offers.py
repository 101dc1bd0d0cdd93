"""What an offer that is not wanted costs a job, in each style.

python -m drills.bench.offers
"""

import asyncio

from drills.bench.sandbox import running
from tidepool.drivers.interface import SafePoint

STYLES = {
    "guest.safe_point()": "guest.safe_point()",
    "TIDEPOOL_FD": "os.write(7, b'x'); os.read(7, 1)",
    "TIDEPOOL_SAFE_POINT": "file = os.open(path, 0); os.read(file, 1); os.close(file)",
}
OFFERS, STEP_SECONDS = 500, 0.005
JOB = """
import os, time
from tidepool import guest
path, costs = os.environ["TIDEPOOL_SAFE_POINT"], []
for _ in range({offers}):
    end = time.perf_counter() + {step}
    while (began := time.perf_counter()) < end: pass
    {offer}
    costs.append(time.perf_counter() - began)
print(sum(costs[10:]) / len(costs[10:]))
"""


async def main() -> None:
    for style, offer in STYLES.items():
        source = JOB.format(offers=OFFERS, step=STEP_SECONDS, offer=offer)
        async with running("python3", "-c", source) as (sandbox, stdout):
            sandbox.set_wanted(True)
            for turn in range(3):  # as an agent does, until it has seen that they come often
                assert isinstance(await sandbox.next_event(), SafePoint)
                await asyncio.sleep(0.01)
                sandbox.set_wanted(turn < 2)
                await sandbox.resume()
            await sandbox.next_event()
            print(f"{style}: {float(stdout.read_text()) * 1e6:.0f} µs")


if __name__ == "__main__":
    asyncio.run(main())
