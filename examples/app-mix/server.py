"""A counter on Python's stock HTTP server, with its default listen queue. See `run`."""

import json
import os
import threading
import time
import urllib.error
import urllib.request
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def state(method: str, body: bytes | None = None) -> bytes:
    """Calls the state API. Raises OSError unless it succeeds."""
    headers = {"Authorization": f"Bearer {os.environ['LAMPLIGHTER_STATE_TOKEN']}"}
    request = urllib.request.Request(os.environ["LAMPLIGHTER_STATE_URL"], body, headers, method=method)
    with urllib.request.urlopen(request) as response:
        return bytes(response.read())


class Handler(BaseHTTPRequestHandler):
    """Answers one connection."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    committing = threading.Lock()
    issued = saved = start_ms = 0

    def do_GET(self) -> None:
        """Answers the saved count: at once, late, or again and again."""
        match self.path.split("/")[1:]:
            case [""]:
                self._answer(Handler.saved)
            case ["poll", ms]:
                time.sleep(int(ms) / 1000)
                self._answer(Handler.saved)
            case ["stream", parts]:
                self.send_response(HTTPStatus.OK)
                self.send_header("Transfer-Encoding", "chunked")
                self.end_headers()
                for part in range(int(parts)):
                    line = self._line(Handler.saved, part)
                    self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
                    time.sleep(0.25)
                self.wfile.write(b"0\r\n\r\n")
            case _:
                self.send_error(HTTPStatus.NOT_IMPLEMENTED)

    def do_POST(self) -> None:
        """Adds one, and answers once that is saved."""
        try:
            with Handler.committing:
                Handler.issued += 1
                state("PUT", b"%d" % Handler.issued)
                mine = Handler.saved = Handler.issued
        except OSError:
            self.send_error(HTTPStatus.BAD_GATEWAY)
        else:
            self._answer(mine)

    def log_message(self, *_details: object) -> None:
        """Keeps requests out of the box's log."""

    def _answer(self, count: int) -> None:
        body = self._line(count, 0)
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def _line(self, count: int, part: int) -> bytes:
        who = {name: os.environ[f"LAMPLIGHTER_{name.upper()}"] for name in ("app", "box", "generation")}
        return json.dumps(who | {"count": count, "part": part, "start_ms": Handler.start_ms}).encode() + b"\n"


try:
    Handler.issued = Handler.saved = int(state("GET"))
except urllib.error.HTTPError as error:
    if error.code != HTTPStatus.NOT_FOUND:
        raise
server = ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler)
Handler.start_ms = round(time.time() * 1000) - int(os.environ["LAUNCHED_MS"])
server.serve_forever()
