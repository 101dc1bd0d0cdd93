"""`disk` is `os`, for the calls on files that Windows lacks or makes otherwise."""

import sys

if sys.platform == "win32":
    from tidepool.files import windows as disk
else:
    import os as disk

__all__ = ["disk"]
