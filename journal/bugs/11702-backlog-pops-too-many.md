# 11702: a controller that was behind failed with a KeyError

State: fixed.

**Found by** the benchmark of a busy controller, on seed 2. It was not seen in a real pool.

**Cause,** as read from the code. A job could be in both of the backlog's lists, and was counted twice. Looking at it took it off both, and the next was then taken from an empty backlog.

**Fix.** [The backlog was deleted](../waiting-is-free.md).

**Test.** `tests/site/test_site_crowds.py` covers what took its place. No test showed the error itself.
