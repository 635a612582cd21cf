#!/usr/bin/env python3
"""A counter that keeps its data through Lamplighter's state API.

Run it with `lamplighter box --app-command examples/counter-app/counter.py`.
`GET /` answers the count, and `POST /` adds one to it, as the demo app does.
"""

import http.client
import json
import os
import signal
import socketserver
import threading
import time
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from urllib.parse import urlsplit

COMMIT_ATTEMPTS = 3
RETRY_PAUSE_S = 0.2
STATE_TIMEOUT_S = 30


class NotSavedError(Exception):
    """A count may or may not have been saved."""


def call_state_api(method: str, body: bytes | None = None) -> tuple[int, bytes]:
    """Sends one request to the state API, and returns its status and body."""
    url = urlsplit(os.environ["LAMPLIGHTER_STATE_URL"])
    token = os.environ["LAMPLIGHTER_STATE_TOKEN"]
    connection = http.client.HTTPConnection(url.netloc, timeout=STATE_TIMEOUT_S)
    try:
        connection.request(method, url.path, body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return HTTPStatus.SERVICE_UNAVAILABLE, b""
    finally:
        connection.close()


class Counter:
    """Shows only counts that are saved, and never counts a request twice."""

    def __init__(self) -> None:
        """Reads the count that the last run of this app saved, on whichever box."""
        status, body = call_state_api("GET")
        if status not in (HTTPStatus.OK, HTTPStatus.NOT_FOUND):
            raise SystemExit(f"cannot read the state: status {status}")
        self.saved: int = json.loads(body)["count"] if status == HTTPStatus.OK else 0
        self._issued = self.saved
        self._numbering = threading.Lock()
        self._committing = threading.Lock()

    def add_one(self) -> int:
        """Returns this request's own count, once a count at least as high is saved."""
        with self._numbering:
            self._issued += 1
            mine = self._issued
        with self._committing:
            if self.saved < mine:
                self._commit(self._issued)  # Also covers every request that waits behind this one.
        return mine

    def _commit(self, count: int) -> None:
        # The state is a total, not an increment, so sending it again is harmless.
        for _ in range(COMMIT_ATTEMPTS):
            status, _body = call_state_api("PUT", json.dumps({"count": count}).encode())
            if status == HTTPStatus.NO_CONTENT:
                self.saved = count
                return
            if status == HTTPStatus.CONFLICT:
                break  # Fenced out: another box owns the app now.
            time.sleep(RETRY_PAUSE_S)
        raise NotSavedError


class Server(socketserver.ThreadingTCPServer):
    """Listens where Lamplighter expects the app."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 256

    def __init__(self) -> None:
        """Reads the state first, since the app counts as awake once it listens."""
        self.counter = Counter()
        super().__init__(("127.0.0.1", int(os.environ["PORT"])), Handler)


class Handler(BaseHTTPRequestHandler):
    """Answers one connection from the agent."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Server

    def do_GET(self) -> None:
        """Answers the saved count."""
        self._answer(self.server.counter.saved)

    def do_POST(self) -> None:
        """Adds one, and answers only once that is saved."""
        self.rfile.read(int(self.headers.get("Content-Length", "0")))
        if "Transfer-Encoding" in self.headers:
            self.close_connection = True  # A chunked body is left unread.
        try:
            self._answer(self.server.counter.add_one())
        except NotSavedError:
            self.send_error(HTTPStatus.BAD_GATEWAY, "The count is not known to be saved")

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Keeps successful requests out of the box's log."""

    def _answer(self, count: int) -> None:
        body = json.dumps(
            {
                "app": os.environ["LAMPLIGHTER_APP"],
                "box": os.environ["LAMPLIGHTER_BOX"],
                "generation": int(os.environ["LAMPLIGHTER_GENERATION"]),
                "count": count,
            },
        ).encode()
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        if self.close_connection:
            self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)


def main() -> None:
    """Serves until SIGTERM. Whatever was answered is saved, so there is nothing to flush."""
    signal.signal(signal.SIGTERM, lambda _signal, _frame: os._exit(0))
    server = Server()
    print(f"counting from {server.counter.saved}", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
