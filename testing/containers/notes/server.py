"""Keeps notes under /data, and never syncs: in SQLite with a WAL, in SQLite with a journal, and as plain files.

POST /KIND/NOTE adds one, and GET /KIND lists them. POST /stream/NOTE adds files, and tells of each in a piece of its
reply. So does GET /stream/NOTE, as a WebSocket. Any other GET names the box.
"""

import os
import signal
import sqlite3
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

DATA = Path("/data")
FILES = DATA / "files"
LOCK = threading.Lock()


def database(mode: str) -> sqlite3.Connection:
    """Open the database that has that journal mode."""
    connection = sqlite3.connect(DATA / f"{mode}.db", check_same_thread=False, isolation_level=None)
    connection.execute(f"pragma journal_mode={mode}")
    connection.execute("pragma synchronous=off")
    connection.execute("create table if not exists notes (note text primary key, filler blob)")
    return connection


FILES.mkdir(parents=True, exist_ok=True)
DATABASES = {mode: database(mode) for mode in ("wal", "delete")}


def add(kind: str, note: str) -> None:
    """Write one note."""
    if kind == "files":
        (DATA / "draft").write_text(note)
        (DATA / "draft").rename(FILES / note)
    else:
        DATABASES[kind].execute("insert into notes values (?, randomblob(500))", (note,))


def notes(kind: str) -> list[str]:
    """List the notes, or else the database's damage."""
    if kind == "files":
        return [file.read_text() for file in FILES.iterdir()]
    verdict = DATABASES[kind].execute("pragma integrity_check").fetchone()[0]
    return [row[0] for row in DATABASES[kind].execute("select note from notes")] if verdict == "ok" else [verdict]


class Handler(BaseHTTPRequestHandler):
    """One request."""

    def do_POST(self) -> None:
        """Add notes."""
        _, kind, note = self.path.split("/")
        if kind == "stream":
            self.send_response(200)
            self.end_headers()
            self.stream(note, framed=False)
            return
        with LOCK:
            add(kind, note)
        self.answer("")

    def stream(self, name: str, framed: bool) -> None:
        """Add ten files, and tell of each once it is written."""
        for number in range(10):
            with LOCK:
                add("files", f"{name}-{number}")
            told = f"{name}-{number};".encode()
            self.wfile.write(bytes([0x81, len(told)]) + told if framed else told)
            time.sleep(0.02)

    def do_GET(self) -> None:
        """List notes, open a WebSocket, or name the box."""
        kind = self.path.strip("/")
        if kind.startswith("stream/"):
            self.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
            self.stream(kind.removeprefix("stream/"), framed=True)
            return
        with LOCK:
            lines = notes(kind) if kind in ("files", *DATABASES) else [os.environ["LAMPLIGHTER_BOX"]]
        self.answer("\n".join(lines))

    def answer(self, text: str) -> None:
        """Send a whole reply."""
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """Log nothing."""


signal.signal(signal.SIGTERM, lambda *_: sys.exit())
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
