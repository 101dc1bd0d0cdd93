"""The `sitecustomize` of a sandbox. It puts `tidepool.guest` within reach, and then runs the job's own.

Any version of Python 3 may import this.
"""

import os
import sys


def _run_the_next() -> None:
    from importlib.machinery import PathFinder

    folders = list(dict.fromkeys(sys.path))
    spec = PathFinder.find_spec(__name__, folders[folders.index(os.path.dirname(__file__)) + 1 :])
    if spec and spec.loader:
        from importlib.util import module_from_spec

        module = sys.modules[__name__] = module_from_spec(spec)
        spec.loader.exec_module(module)


_packages = "/run/tidepool/lib/python{}.{}/site-packages".format(*sys.version_info)
if _packages not in sys.path:
    sys.path.append(_packages)
_run_the_next()
