"""A terminal may hold far more than the 4 KB that the kernel counts, as it does under `script`."""

FILLED = """import select, tty
terminals = []
for size in (1, 7, 80, 257, 1000, 1536, 1792, 65536):  # how much fits depends on it
    (master, slave), text = os.openpty(), b""
    tty.setraw(slave), os.set_blocking(slave, False)
    while select.select([], [slave], [], 0.02)[1]:
        text += (piece := os.urandom(size))[: os.write(slave, piece)]
    terminals.append((master, text))
move(), move()
for master, text in terminals:
    assert len(text) > 8192 and open(master, "rb", closefd=False).read(len(text)) == text
    assert not select.select([master], [], [], 0)[0]
"""


async def test_one_that_is_full_comes_back(moved):
    await moved(FILLED)


async def test_a_job_that_prints_without_pause_under_script_is_saved(exact):
    reader = "for n in {1..20}; do dd bs=10k count=1 iflag=fullblock status=none; sleep 0.05; done; cat"
    await exact(f"script -qec 'seq 100000' /dev/null | ({reader}) | md5sum", may_decline=True)
