"""Runs a test twice: with jobs that save their own files, and with jobs that are saved unchanged."""

import pytest

both_ways = pytest.mark.parametrize("checkpoint", ["files", "snapshot"])

SAFE_POINT = '[ "$SAVES" = snapshot ] || { printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; }'
