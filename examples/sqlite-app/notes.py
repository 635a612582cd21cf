#!/usr/bin/python3 -B
"""The `--app-command`: notes in a SQLite file. README.md says how to run it.

`POST /` saves the body as a note and answers its id, `GET /ID` answers that note, and `GET /` describes the file.
"""

import json
import os
import queue
import re
import socketserver
import sqlite3
import threading
from concurrent.futures import Future
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

from snapshots import Cache, SavedFile

MAX_NOTE_BYTES = 1 << 20
Rows = list[tuple[int | bytes, ...]]


class Database:
    """Runs the statements that are waiting as one transaction, and answers them only once the file is saved."""

    def __init__(self, file: SavedFile) -> None:
        """It lives in memory: SQLite has no checksums, so a bad block on the box's disk would be saved as a change."""
        self._file = file
        self._waiting: queue.SimpleQueue[tuple[str, tuple[int | bytes, ...], Future[Rows]]] = queue.SimpleQueue()
        self._connection = sqlite3.connect(":memory:")
        if file.content:
            self._connection.deserialize(file.content)
        self._connection.execute("CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, body BLOB NOT NULL)")

    def execute(self, statement: str, *values: int | bytes) -> Rows:
        """From any thread. Reads wait their turn too, so that none shows a write that could still be lost."""
        result: Future[Rows] = Future()
        self._waiting.put((statement, values, result))
        return result.result()

    def serve(self) -> None:
        """Ends with an exception when a save fails, and so must the process: it is then ahead of its state."""
        while True:
            batch = [self._waiting.get(), *(self._waiting.get() for _ in range(self._waiting.qsize()))]
            changes = self._connection.total_changes
            with self._connection:
                rows = [self._connection.execute(statement, values).fetchall() for statement, values, _ in batch]
            if self._connection.total_changes != changes:
                self._file.save(self._connection.serialize())
            for (_, _, result), found in zip(batch, rows, strict=True):
                result.set_result(found)


class Server(socketserver.ThreadingTCPServer):
    """Listens where Lamplighter expects the app."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 256

    def __init__(self) -> None:
        """Restores the file first, since the app counts as awake once it listens."""
        self.cache = Cache()
        self.file = SavedFile(self.cache)
        self.database = Database(self.file)
        super().__init__(("127.0.0.1", int(os.environ["PORT"])), Handler)


class Handler(BaseHTTPRequestHandler):
    """Answers one connection from the agent."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Server

    def do_POST(self) -> None:
        """Adds a note."""
        if "Content-Length" not in self.headers:
            self.send_error(HTTPStatus.LENGTH_REQUIRED)
        elif (length := int(self.headers["Content-Length"])) > MAX_NOTE_BYTES:
            self.send_error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
        elif len(body := self.rfile.read(length)) == length:
            [(number,)] = self.server.database.execute("INSERT INTO notes (body) VALUES (?) RETURNING id", body)
            self._answer(json.dumps({"id": number}).encode())

    def do_GET(self) -> None:
        """Answers a note, or the description."""
        if self.path == "/":
            self._describe()
            return
        number = int(self.path[1:]) if re.fullmatch("/[0-9]{1,18}", self.path) else 0
        match self.server.database.execute("SELECT body FROM notes WHERE id = ?", number):
            case [(bytes(body),)]:
                self._answer(body, "application/octet-stream")
            case _:
                self.send_error(HTTPStatus.NOT_FOUND)

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Keeps successful requests out of the box's log."""

    def _describe(self) -> None:
        [(count,)] = self.server.database.execute("SELECT count(*) FROM notes")
        about = {
            "box": os.environ["LAMPLIGHTER_BOX"],
            "notes": count,
            "bytes": len(self.server.file.content),
            "downloaded_at_start": len(self.server.cache.downloaded),
        }
        self._answer(json.dumps(about).encode())

    def _answer(self, body: bytes, kind: str = "application/json") -> None:
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def main() -> None:
    """Any signal may end it at any moment: whatever was answered is saved."""
    server = Server()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    server.database.serve()


if __name__ == "__main__":
    main()
