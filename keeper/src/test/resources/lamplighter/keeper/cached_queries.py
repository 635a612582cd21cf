"""Reads a database through SQLite once the keeper is paused. The argument is its journal mode."""

import sqlite3
import sys
import time
from pathlib import Path


def read_all() -> None:
    """Read every page again, through each connection."""
    for connection in connections:
        connection.execute("pragma shrink_memory")
        assert connection.execute("select sum(length(text)) from rows where text like '0%'").fetchall() == [(300_000,)]


first = sqlite3.connect("db", isolation_level=None)
first.execute(f"pragma journal_mode={sys.argv[1]}")
first.execute("create table rows(text)")
first.executemany("insert into rows values(?)", [["0" * 3000]] * 100)
first.close()

connections = [sqlite3.connect("db"), sqlite3.connect("db")]
read_all()
if sys.argv[1] == "wal":
    connections.append(sqlite3.connect("file:db?mode=ro", uri=True))
read_all()
read_all()
print("ready", flush=True)
while not (Path.home() / "paused").exists():
    time.sleep(0.01)
read_all()
print("answered", flush=True)
