"""Read at the start, so that a node which is upgraded under its feet still tells what it runs."""

from importlib.metadata import version

VERSION = version("tidepool-cloud")
