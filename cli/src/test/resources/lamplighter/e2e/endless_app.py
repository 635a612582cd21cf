#!/usr/bin/env python3
"""An app for the edge's tests: `/endless` streams for ever, and any other path answers `{}`."""

import os
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer


class Handler(BaseHTTPRequestHandler):
    """Answers one request, and closes."""

    def do_GET(self) -> None:
        """Streams until the client leaves."""
        self.send_response(HTTPStatus.OK)
        self.end_headers()
        try:
            while self.path == "/endless":
                self.wfile.write(bytes(1 << 16))
            self.wfile.write(b"{}")
        except ConnectionError:
            pass


ThreadingTCPServer.allow_reuse_address = True
ThreadingTCPServer.request_queue_size = 1024
ThreadingTCPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
