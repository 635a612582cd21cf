"""The compared app, for WSGI servers and for Python's own.

It answers with its path and the size of the body that it read.
/slow takes 10 ms, and /deny answers 401 without reading.
"""

import http.server
import os
import time
from collections.abc import Callable
from typing import Any


def answer(path: str, read: Callable[[], bytes]) -> tuple[int, bytes]:
    """Returns the status and the body."""
    if path.startswith("/deny"):
        return 401, b"denied"
    if path.startswith("/slow"):
        time.sleep(0.01)
    return 200, f"{path} {len(read())}".encode()


def application(environ: dict[str, Any], start: Callable[[str, list[tuple[str, str]]], object]) -> list[bytes]:
    """The WSGI entry point."""
    status, text = answer(environ["PATH_INFO"], environ["wsgi.input"].read)
    start(f"{status} {http.HTTPStatus(status).phrase}", [("Content-Length", str(len(text)))])
    return [text]


class Page(http.server.BaseHTTPRequestHandler):
    """The same for http.server."""

    def do_GET(self) -> None:
        """Answers."""
        status, text = answer(self.path, lambda: self.rfile.read(int(self.headers.get("Content-Length", 0))))
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    def do_POST(self) -> None:
        """Answers likewise."""
        self.do_GET()


if __name__ == "__main__":
    kind = os.environ["LAMPLIGHTER_APP"]
    if kind == "python-keepalive":
        Page.protocol_version = "HTTP/1.1"
    server = http.server.HTTPServer if kind == "python" else http.server.ThreadingHTTPServer
    server(("127.0.0.1", int(os.environ["PORT"])), Page).serve_forever()
