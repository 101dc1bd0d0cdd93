"""All that process 1 guards, saves and puts back. Each step goes through them in this order."""

from tidepool.host.runtime.snapshot.init.part import Part


def all_parts() -> "list[Part]":
    return []
