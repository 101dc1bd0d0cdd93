# 1047: some Pythons found neither the guest module nor the finishing of writes

State: fixed, but for the Pythons of [841](841-unbuffered-print-cut-short.md).

**Found by** independent testing of the fix of [973](973-own-pythonpath-cuts-print.md). Under a script's own `PYTHONPATH`, conda's Python 3.12 printed a fifth of its bytes, and could not import `tidepool.guest`. Nor could `python3 -I`, or a venv under such a path.

**Cause.** A user's packages lie under the Python's version, and only the host's was there. A venv and `-I` ignore those altogether.

**Fix.** Versions 3.7 to 3.19 are links to that folder. Debian's and Ubuntu's Python also imports `/etc/python3.X/sitecustomize.py`, even in a venv or under `-I`, and the sandbox now has one, which then runs the job's own.

**Cost.** That file is compiled at each start of the host's Python.

**Tests.** `tests/runtime/test_guest_side_effects.py`.
