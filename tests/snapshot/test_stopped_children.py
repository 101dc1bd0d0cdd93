"""A parent hears of its child's stop once, however often the job is saved and restored."""

import pytest

STOPPED = """import signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
def stopped(number=signal.SIGSTOP, first=int):
    if not (child := os.fork()):
        os.setpgid(0, 0)
        threading.Thread(target=time.sleep, args=[999], daemon=True).start()
        then = first() or int
        signal.raise_signal(number), then(), os._exit(7)
    signal.sigwait([signal.SIGCHLD])
    return child
def news(child): return os.waitpid(child, os.WUNTRACED | os.WNOHANG)[1] >> 8
def end(child): return os.kill(child, signal.SIGCONT) or os.waitpid(child, 0)[1] >> 8
"""


@pytest.mark.parametrize("number", [19, 20])
async def test_a_stop_that_was_heard_of_is_not_told_again(moved, number):
    program = f"child = stopped({number}); print(news(child)); move(); move()\n"
    program += "print(news(child), signal.sigpending(), end(child))"
    assert await moved(STOPPED + program) == f"{number}\n0 set() 7\n"


async def test_a_stop_that_was_not_heard_of_is_still_told(moved):
    program = "a, b = stopped(), stopped(); news(b); move(); move()\n"
    program += "print(signal.sigpending(), news(a), news(b), end(a), end(b))"
    assert await moved(STOPPED + program) == "set() 19 0 7 7\n"


async def test_a_stopped_parent_is_not_told_again_and_stays_stopped(moved):
    program = """def parent():
    news(child := stopped())
    return lambda: print(news(child), end(child), flush=True)
news(child := stopped(first=parent)); move(); time.sleep(0.3)
print(news(child), flush=True); print(end(child))"""
    assert await moved(STOPPED + program) == "0\n0 7\n7\n"
