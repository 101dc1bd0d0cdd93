"""Could a call be told what its script has set in libraries, by comparing them with a fresh Python's?

No: see journal/bugs/11201-libraries-state-does-not-travel.md.
"""

import importlib
import json
import subprocess
import sys

LIBRARIES = ["calendar", "csv", "locale", "socket", "tempfile", "numpy", "matplotlib.pyplot", "PIL.Image"]
USE = "numpy.linalg.inv(numpy.eye(2)); tempfile.gettempdir(); matplotlib.pyplot.plot([1])"
SETTINGS = [
    "csv.field_size_limit(7)",
    "calendar.setfirstweekday(3)",
    "socket.setdefaulttimeout(1)",
    "locale.setlocale(locale.LC_ALL, 'C.UTF-8')",
    "numpy.setbufsize(16)",
    "PIL.Image.MAX_IMAGE_PIXELS = None",
]


def state_after(statement: str) -> dict[str, str]:
    found: dict[str, str] = json.loads(subprocess.check_output([sys.executable, __file__, statement]))
    return found


def print_state(statement: str) -> None:
    for name in LIBRARIES:
        importlib.import_module(name)
    exec(statement, dict(sys.modules))
    plain = (type(None), bool, int, float, str)
    modules = [(name, vars(each)) for name, each in sys.modules.items() if name != "__main__"]
    print(json.dumps({f"{m}.{k}": repr(v) for m, own in modules for k, v in own.items() if type(v) in plain}))


if sys.argv[1:]:
    print_state(sys.argv[1])
else:
    fresh = state_after("pass")
    for each in (*SETTINGS, USE):
        now = state_after(each)
        print(each, "->", [name for name in fresh if now.get(name) != fresh[name]])
