"""CPU seconds at each end for 1 GiB over TLS on loopback, in several ways. See journal/bulk-connection.md.

    python -m experiments.tls_paths

The last way needs pyOpenSSL, whose OpenSSL comes with `cryptography` and is newer than most systems'.
"""

import importlib.util
import os
import socket
import ssl
import subprocess
import tempfile
import time
from contextlib import suppress

from tidepool.host.lending import footprint

FRAME, CHUNK, FRAMES = 2 << 20, 256 << 10, 512


def context(pem, is_server):
    made = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    made.check_hostname, made.verify_mode = False, ssl.CERT_NONE
    made.load_cert_chain(pem)
    return made


def no_tls(raw, pem, is_server):
    return raw.sendall, raw.recv_into


def tls_socket(raw, pem, is_server):
    wrapped = context(pem, is_server).wrap_socket(raw, is_server)
    return wrapped.sendall, wrapped.recv_into


def through_memory(raw, write, read, take_out, put_in, wants_more):
    received = memoryview(bytearray(CHUNK))

    def receive(into):
        while True:
            try:
                return read(into)
            except wants_more:
                put_in(received[: raw.recv_into(received)])

    def send(content):
        for at in range(0, len(content), CHUNK):
            write(content[at : at + CHUNK])
            raw.sendall(take_out())

    return send, receive


def shake_hands(raw, step, take_out, put_in, wants_more):
    while True:
        try:
            step()
            return raw.sendall(take_out())
        except wants_more:
            raw.sendall(take_out())
            put_in(raw.recv(CHUNK))


def memory_bio(raw, pem, is_server):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context(pem, is_server).wrap_bio(incoming, outgoing, is_server)
    ends = outgoing.read, incoming.write, ssl.SSLWantReadError
    shake_hands(raw, tls.do_handshake, *ends)
    return through_memory(raw, tls.write, lambda into: tls.read(len(into), into), *ends)


def py_openssl(raw, pem, is_server):
    from OpenSSL import SSL

    made = SSL.Context(SSL.TLS_METHOD)
    made.use_certificate_file(pem)
    made.use_privatekey_file(pem)
    tls = SSL.Connection(made)
    (tls.set_accept_state if is_server else tls.set_connect_state)()

    def take_out():
        with suppress(SSL.WantReadError):
            return tls.bio_read(2 * CHUNK)
        return b""

    ends = take_out, tls.bio_write, SSL.WantReadError
    shake_hands(raw, tls.do_handshake, *ends)
    return through_memory(raw, tls.sendall, lambda into: tls.recv_into(into, 16384), *ends)


def run(way, raw, pem, is_server):
    send, receive = way(raw, pem, is_server)
    frame, began = memoryview(bytearray(os.urandom(FRAME))), time.process_time()
    for _ in range(FRAMES):
        at = 0 if is_server else send(frame) or FRAME
        while at < FRAME:
            at += receive(frame[at:])
    print(
        f"{way.__name__:12} {'receiver' if is_server else 'sender':9} {time.process_time() - began:.2f}",
        flush=True,
    )
    time.sleep(0 if is_server else 0.5)  # closing on unread tickets would reset the connection


def main():
    footprint.use_one_heap()
    with tempfile.NamedTemporaryFile() as pem:
        command = f"openssl req -x509 -newkey ed25519 -nodes -keyout {pem.name} -out {pem.name} -subj /CN=x"
        subprocess.run(command.split(), check=True, capture_output=True)
        for way in (
            no_tls,
            tls_socket,
            memory_bio,
            *([py_openssl] if importlib.util.find_spec("OpenSSL") else []),
        ):
            with socket.create_server(("127.0.0.1", 0)) as listener:
                if not os.fork():
                    run(way, socket.create_connection(listener.getsockname()), pem.name, False)
                    os._exit(0)
                run(way, listener.accept()[0], pem.name, True)
                os.wait()


if __name__ == "__main__":
    main()
