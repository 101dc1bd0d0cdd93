"""The pool's own files in a guest, which has its image's Python, perhaps an older one, and no packages."""

from tidepool.drivers.sandbox import own_files

# A guest applies a sandbox's rules by running the same code. These may import only each other.
_MODULES = {
    "tidepool": "linux process_tree",
    "tidepool.files": "linked_results",
    "tidepool.model": "job_paths",
    "tidepool.drivers.sandbox": "daemons folders leftovers log_tails",
    "tidepool.drivers.sandbox.init": (
        "allocations call_offs exits inotify procfs seccomp wires written_files work"
    ),
    "tidepool.drivers.vm": "guest_drive guest_init guest_job guest_links",
}
_FOR_OLDER_PYTHONS = b"from __future__ import annotations\n"
_INIT = b"""import sys
sys.dont_write_bytecode = True
sys.path.append("/run/tidepool/own")
from tidepool.drivers.vm.guest_init import main
main()
"""


def contents() -> dict[str, bytes]:
    """By their paths in /run/tidepool."""
    return {
        "init.py": _INIT,
        "python/tidepool/__init__.py": own_files.OPEN_PACKAGE,
        "python/tidepool/guest.py": own_files.read("tidepool", "guest.py"),
        "own/tidepool/__init__.py": b"",
    } | {
        f"own/{package.replace('.', '/')}/{name}.py": _FOR_OLDER_PYTHONS
        + own_files.read(package, f"{name}.py")
        for package, names in _MODULES.items()
        for name in names.split()
    }
