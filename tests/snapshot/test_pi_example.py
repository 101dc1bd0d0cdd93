import subprocess
import sys

from tests.runtime.test_examples import EXAMPLES

PI = EXAMPLES / "pi" / "pi.py"


def chain_holds(lines):
    done = subprocess.run(
        [sys.executable, PI, "--check"], input="".join(lines), text=True, capture_output=True
    )
    return done.returncode == 0


async def test_the_pi_chain_survives_restores_and_shows_a_splice(start):
    histories = []
    for _ in range(2):
        job = await start("python3 pi.py 20 300000", inputs={"pi.py": PI.read_bytes()})
        await job.until(lambda job=job: job.stdout)
        await job.restore(await job.save())
        histories.append((await job.finish()).stdout.splitlines(keepends=True))
        assert chain_holds(histories[-1])
    assert not chain_holds(histories[0][:10] + histories[1][10:])
    assert not chain_holds(histories[0][:10])
