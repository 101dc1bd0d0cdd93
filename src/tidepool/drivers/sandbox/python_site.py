"""The `sitecustomize` of a sandbox. It puts `tidepool.guest` within reach, has each printed line written at
once, and then runs the job's own.

Any version of Python may import this, so it has no annotations, and hence no functions.
"""

import os
import sys

if sys.version_info[0] > 2:  # noqa: UP036
    # As on a terminal. PYTHONUNBUFFERED would tear lines, and drop what a signal leaves of a long write.
    if hasattr(sys.stdout, "reconfigure") and "PYTHONUNBUFFERED" not in os.environ:
        sys.stdout.reconfigure(line_buffering=True)

    _packages = "/run/tidepool/lib/python{}.{}/site-packages".format(*sys.version_info)
    if _packages not in sys.path:
        sys.path.append(_packages)

    # These are loaded already. Importing them by their public names made Python's start half as long again.
    from _frozen_importlib import module_from_spec
    from _frozen_importlib_external import PathFinder

    _here = os.path.dirname(__file__)
    _later = sys.path[sys.path.index(_here) + 1 :]
    _later = [each for each in _later if each != _here and not each.startswith("/run/tidepool/")]
    _spec = PathFinder.find_spec(__name__, _later)
    if _spec and _spec.loader:
        _module = sys.modules[__name__] = module_from_spec(_spec)
        _spec.loader.exec_module(_module)
