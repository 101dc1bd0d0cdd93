"""A relay's process. Its arguments are the descriptors on which it gets connections and grants."""

import socket
import sys
from contextlib import suppress

from tidepool.relay.server import Relay

if __name__ == "__main__":
    connections, grants = (socket.socket(fileno=int(each)) for each in sys.argv[1:])
    with suppress(BrokenPipeError, KeyboardInterrupt):  # its controller has ended
        Relay(connections, grants).run(sys.stdout.fileno())
