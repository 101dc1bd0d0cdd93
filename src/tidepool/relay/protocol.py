"""All that a relay understands. What follows the opening is TLS between two hosts, which it cannot read.

host: OPENING, the token, and which end it is        relay: JOINED, once the other end has come too
"""

import struct

MARK = "tidepool-relay"
OPENING = bytes([len(MARK)]) + MARK.encode()  # as `net.handover` looks for it
TOKEN_BYTES = 32
JOINED = b"+"

GREETING = struct.Struct(f"<{len(OPENING)}s{TOKEN_BYTES}s?")
GRANT = struct.Struct(f"<{TOKEN_BYTES}sQ")  # from its controller: a token, and the most bytes each way
BEAT_SECONDS = 0.5  # it writes a byte to its standard output this often
