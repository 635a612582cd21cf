#!/usr/bin/env python3
"""An app for the tests of its output. It prints "APP_ID PID N TIME" all the time, and "APP_ID PID bye" when stopped.

With BROKEN set, it says so and exits. A GET of /flood writes a million lines, and one of /crash ends it.
"""

import os
import signal
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Handler(BaseHTTPRequestHandler):
    """Answers with the box's name."""

    def do_GET(self) -> None:
        """First does what the path asks."""
        if self.path == "/flood":
            print("flood\n" * 1_000_000 + "the flood is over", file=sys.stderr, flush=True)
        body = os.environ["LAMPLIGHTER_BOX"].encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        if self.path == "/crash":
            os.write(2, b"segmentation fault\n")
            os._exit(3)

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Keeps requests out of the log."""


def main() -> None:
    """Serves and talks until SIGTERM."""
    if "BROKEN" in os.environ:
        sys.exit("\033[31mno such table:\033[0m \033]0;" + os.environ["BROKEN"])
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    who, number = f"{os.environ['LAMPLIGHTER_APP_ID']} {os.getpid()}", 1
    os.write(1, f"{who} {number} {time.time()}\n".encode())
    server = ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    while not signal.sigtimedwait([signal.SIGTERM], 0.05):
        os.write(1, f"{who} {(number := number + 1)} {time.time()}\n".encode())
    os.write(1, f"{who} bye\n".encode())


if __name__ == "__main__":
    main()
