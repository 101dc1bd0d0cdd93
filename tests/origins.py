"""A web server on loopback, for the pool to fetch from."""

import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from blake3 import blake3


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.requests.append(self.path)
        found = self.server.files.get(self.path.partition("?")[0])
        with suppress(ConnectionError):
            found(self) if callable(found) else self.serve(found)

    do_HEAD = do_GET

    def serve(self, content, *, most=None, has_etag=True):
        """With `most`, the connection breaks after so many bytes."""
        if content is None:
            return self.begin(404, 0)
        etag, start = {"ETag": f'"{blake3(content).hexdigest(8)}"'} if has_etag else {}, 0
        if etag and self.headers["If-None-Match"] == etag["ETag"]:
            return self.begin(304, 0, **etag)
        if etag and self.headers["If-Range"] == etag["ETag"]:
            start = int(self.headers["Range"].removeprefix("bytes=").removesuffix("-"))
            etag["Content-Range"] = f"bytes {start}-{len(content) - 1}/{len(content)}"
        self.begin(206 if start else 200, len(content) - start, **etag)
        self.server.sent += len(body := content[start:][:most])
        self.close_connection = most is not None
        return self.wfile.write(body * (self.command == "GET"))

    def begin(self, status, length, **headers):
        self.send_response(status)
        for name, value in (headers if length is None else headers | {"Content-Length": length}).items():
            self.send_header(name, value)
        self.end_headers()

    def log_message(self, *_):
        pass


def redirect(location):
    return lambda handler: handler.begin(302, 0, Location=location)


@contextmanager
def serving():
    """Its `files` are by path, each its bytes or a function of the handler."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.files, server.requests, server.sent = {}, [], 0
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
