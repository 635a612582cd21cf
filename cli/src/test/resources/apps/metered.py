#!/usr/bin/env python3
"""An app for the tests of usage.

A POST is answered with its body twice, and /fail with 500.
A GET of /burn uses CPU until the process has used half a second in all.
"""

import os
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Handler(BaseHTTPRequestHandler):
    """Answers with sizes that a test can predict."""

    def do_GET(self) -> None:
        """Names the box."""
        while self.path == "/burn" and time.process_time() < 0.5:
            pass
        self._reply(os.environ["LAMPLIGHTER_BOX"].encode())

    def do_POST(self) -> None:
        """Echoes twice."""
        self._reply(2 * self.rfile.read(int(self.headers["Content-Length"])))

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Keeps requests out of the log."""

    def _reply(self, body: bytes) -> None:
        self.send_response(500 if self.path == "/fail" else 200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
