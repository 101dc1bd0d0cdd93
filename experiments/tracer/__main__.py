"""Runs a command under the tracer, in new user and pid namespaces, and says how the tracer saw it end."""

import marshal
import os
import socket
import subprocess
import sys
import tempfile

NAMESPACES = ("unshare", "--map-current-user", "--pid", "--fork", "--mount-proc", "--kill-child")
INIT = "from experiments.tracer.main import main; main()"

ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
with tempfile.NamedTemporaryFile() as order:
    order.write(marshal.dumps((sys.argv[1:], os.environ | {"PWD": os.getcwd()}, 4096)))
    order.flush()
    streams = [os.dup(1), os.dup(2)]
    command = [*NAMESPACES, sys.executable, "-c", INIT, order.name, *map(str, streams)]
    with subprocess.Popen(command, stdin=theirs.fileno(), pass_fds=streams):
        theirs.close()
        ours.recv(1024)
        ours.send(b"g")
        report = ours.recv(1024).decode()
print(report, file=sys.stderr)
sys.exit(report != "ended 0")
