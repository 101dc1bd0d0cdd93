"""Ordinary programs end alike, whether or not they are saved and restored."""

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
