#!/usr/bin/env python3
"""The app of the virtual machine's checks: it runs the shell command that is posted to it, and answers the output."""

import os
import socketserver
import subprocess
from http.server import BaseHTTPRequestHandler


class Handler(BaseHTTPRequestHandler):
    """One command for each request."""

    def do_POST(self) -> None:
        """Runs the body."""
        script = self.rfile.read(int(self.headers["Content-Length"]))
        output = subprocess.run(["/bin/sh"], input=script, stdout=subprocess.PIPE, check=False).stdout
        self.send_response(200)
        self.send_header("Content-Length", str(len(output)))
        self.end_headers()
        self.wfile.write(output)

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Keeps requests out of the log."""


if __name__ == "__main__":
    socketserver.TCPServer.allow_reuse_address = True
    socketserver.TCPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
