"""Numbered records in SQLite, each written together with a change to a random old row.

write DATABASE JOURNAL_MODE RUN    commits until it fails, and prints # after each commit
count DATABASE RUNS                checks the database, and prints how many records each run has left
"""

import itertools
import random
import sqlite3
import sys

ROWS = 300


def write(path: str, mode: str, run: int) -> None:
    """Nothing is synced, so only the gate makes a commit last."""
    database = sqlite3.connect(path, isolation_level=None)
    database.execute(f"pragma journal_mode={mode}")
    database.execute("pragma synchronous=off")
    database.execute("begin")
    database.execute("create table if not exists records (run, number)")
    database.execute("create table if not exists old (id integer primary key, changes, padding)")
    database.executemany("insert or ignore into old values (?, 0, randomblob(8000))", [(n,) for n in range(ROWS)])
    database.execute("commit")
    for number in itertools.count():
        database.execute("begin")
        database.execute("insert into records values (?, ?)", [run, number])
        row = random.randrange(ROWS)
        database.execute("update old set changes = changes + 1, padding = randomblob(8000) where id = ?", [row])
        database.execute("commit")
        print("#", end="", flush=True)


def count(path: str, runs: int) -> None:
    """A run's records must have no gap, and each must have come with its change."""
    database = sqlite3.connect(path)
    assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
    (changes,) = database.execute("select sum(changes) from old").fetchone()
    assert database.execute("select count(*) from records").fetchone() == (changes,)
    for run in range(runs):
        numbers = [number for (number,) in database.execute("select number from records where run = ?", [run])]
        assert numbers == list(range(len(numbers)))
        print(len(numbers))


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write(sys.argv[2], sys.argv[3], int(sys.argv[4]))
    else:
        count(sys.argv[2], int(sys.argv[3]))
