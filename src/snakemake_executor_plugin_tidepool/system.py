"""What a person has added to home's system folders. See journal/unsent-files.md.

The operating system is what its packages own or their scripts name, and what tells one machine from another.
"""

import os
import re
import shutil
import subprocess
from contextlib import suppress
from fnmatch import fnmatch
from functools import cache
from pathlib import Path

from tidepool.model.unsent import SYSTEM_FOLDERS

# Installers and daemons write these, and libraries read them unasked.
_MACHINES_IN_ETC = (
    *(".*", "passwd*", "group*", "shadow*", "gshadow*", "sub[ug]id*", "nsswitch.conf", "krb5.conf*", "sssd"),
    *("host*", "resolv.conf", "networks", "machine-*", "fstab", "mtab", "localtime", "timezone", "locale*"),
    *("ld.so.*", "ssl", "pki", "gnutls", "gcrypt", "crypto-policies", "*release", "environment", "profile"),
    *("inputrc", "mailcap", "papersize", "python3*", "gitconfig", "pip.conf", "npmrc"),
)
# The system's own languages search these for every library that they load.
_LIBRARIES = (
    "lib*.*",
    "*-linux-gnu",
    "python*",
    "perl*",
    "site_*",
    "R",
    "lua",
    "texmf",
    "fonts",
    "pkgconfig",
)
_MACHINES = (
    *(f"/etc/{name}" for name in _MACHINES_IN_ETC),
    *(f"/usr/local/{folder}/{name}" for folder in ("lib", "share") for name in _LIBRARIES),
    *("/usr/local/cuda*", "/usr/local/include"),
    "/usr/local/bin/conda",  # Snakemake looks for it at every start
)
_RPM = ("rpm", "-qa", "--qf", "[%{FILENAMES}\n]%{POSTIN}\n")
_FOLDERS = "|".join(sorted(SYSTEM_FOLDERS, key=len, reverse=True))
_PATH = re.compile(rf"(?:{_FOLDERS})/[\w.+@-]+".encode())


@cache
def added_to_the_system() -> list[Path]:
    """The outermost of each."""
    systems = set(map(os.fsdecode, _PATH.findall(_packages_words()))) | {*SYSTEM_FOLDERS}
    found = []
    for folder in SYSTEM_FOLDERS:
        with suppress(OSError), os.scandir(folder) as entries:
            found += [each.path for each in entries if os.path.realpath(folder) == folder]
    return [
        Path(path)
        for path in sorted(set(found) - systems)
        if os.access(path, os.X_OK if os.path.isdir(path) else os.R_OK)
        and not any(fnmatch(path, pattern) for pattern in _MACHINES)
    ]


def _packages_words() -> bytes:
    """The lists of their files, and the scripts that make more."""
    patterns = ("dpkg/info/*.list", "dpkg/info/*.p*inst", "ucf/registry", "pacman/local/*/files")
    words = []
    for path in (path for pattern in patterns for path in Path("/var/lib").glob(pattern)):
        with suppress(OSError):  # its package is being removed
            text = path.read_bytes()
            words.append(text.replace(b"\n", b"\n/") if path.name == "files" else text)
    if shutil.which("rpm"):
        words.append(subprocess.run(_RPM, capture_output=True, check=False).stdout)
    return b"\n".join(words)
