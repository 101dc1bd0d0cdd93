"""Scenarios, and the tools that run them against a pool and judge what happened."""

import os

os.environ["TIDEPOOL_NO_KVM"] = "1"  # every host that a drill or a benchmark starts inherits it
