"""Runs as root in the desktop: tries each way in which another user might read a job's arguments."""

import subprocess
import sys
from pathlib import Path

STRANGER, COLLEAGUE, DAEMON = 4243, 4244, 999
LOOKS = {
    "plainly": "cat /proc/$0/cmdline",
    "by its thread": "cat /proc/$0/task/$0/cmdline",
    "from inside": "cd /proc/$0 && cat cmdline",
    "with ps": "ps -ww -o args -p $0",
    "under another name": "unshare -rm sh -c 'mount --bind /proc/$0/cmdline /etc/hosts; cat /etc/hosts' $0",
    "by a path's descriptor": 'python3 -c "import os; '
    "print(open('/proc/self/fd/%d' % os.open('/proc/$0/cmdline', os.O_PATH)).read())\"",
}

# Sleepers keep preempting a poller, in the hope of stopping it inside the check.
RACER = """
import os, sys, time
def look():
    try:
        os.close(os.open(f"/proc/{sys.argv[1]}/cmdline", os.O_RDONLY))
        return os.write(1, b"!")
    except PermissionError:
        return 0
end, sleeps = time.time() + 15, os.fork() and os.fork()
while time.time() < end and not look():
    sleeps and time.sleep(0.0005)
"""
RACES = 20
PREEMPTION = Path("/sys/kernel/debug/sched/preempt")


def wins_a_race(pid: str, preemption: str) -> bool:
    before = PREEMPTION.read_text().split("(")[1].split(")")[0]
    PREEMPTION.write_text(preemption)
    won = subprocess.check_output(["python3", "-c", RACER, pid], user=STRANGER, cwd="/")
    PREEMPTION.write_text(before)
    return bool(won)


def ways_to_see(user: int, pid: str, word: str) -> set[str]:
    def sees(look: str) -> bool:
        done = subprocess.run(["sh", "-c", look, pid], user=user, cwd="/", capture_output=True)
        return word.encode() in done.stdout

    return {name for name, look in LOOKS.items() if sees(look)}


def main(pid: str, word: str) -> None:
    with subprocess.Popen(
        ["sh", "-c", "read _", "colleague"], user=COLLEAGUE, stdin=subprocess.PIPE
    ) as other:
        assert ways_to_see(STRANGER, str(other.pid), "colleague") == set(LOOKS)
    assert ways_to_see(STRANGER, pid, word) == set()
    assert ways_to_see(DAEMON, pid, word) == set(LOOKS)
    print(f"Another user sees a colleague's arguments in {len(LOOKS)} ways, and the job's in none.")
    assert not wins_a_race(pid, "voluntary")
    tries = [wins_a_race(pid, "full") for _ in range(RACES)]
    assert all(tries), f"Bug 116 may be fixed, so close it: {tries}"
    print(f"A race is lost under preempt=voluntary. Under full, all {RACES} are won, as bug 116 says.")


if __name__ == "__main__":
    main(*sys.argv[1:])
