from importlib import import_module

from tidepool.model.views import Role
from tidepool.node.running import Entry


def entry_of(role: Role) -> Entry:
    """Imports that role's code and no other's, which keeps a host's agent small."""
    entry: Entry = import_module(f"tidepool.{role}.server").run
    return entry
