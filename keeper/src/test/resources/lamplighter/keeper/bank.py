"""Moves money between accounts in SQLite, from several processes, so that a torn or lost transaction shows.

move DATABASE JOURNAL_MODE PROCESSES TRANSFERS    each process makes that many
audit DATABASE...                                 checks each, and prints its number of transfers
"""

import multiprocessing
import random
import sqlite3
import sys

ACCOUNTS = 200


def connect(path: str) -> sqlite3.Connection:
    """With transactions left to the caller."""
    return sqlite3.connect(path, timeout=120, isolation_level=None)


def create(path: str, mode: str) -> None:
    """Does nothing to a bank that exists."""
    database = connect(path)
    assert database.execute(f"pragma journal_mode={mode}").fetchone() == (mode,)
    database.execute("begin immediate")
    database.execute("create table if not exists accounts (id integer primary key, money, padding)")
    database.execute("create table if not exists transfers (source, target, note)")
    rows = [(number,) for number in range(ACCOUNTS)]
    database.executemany("insert or ignore into accounts values (?, 0, randomblob(2000))", rows)
    database.execute("commit")
    database.close()


def move(path: str, seed: int, transfers: int) -> None:
    """Closes the database now and then, and every other process reads it through a mapping."""
    rng = random.Random(seed)
    database = connect(path)
    for _ in range(transfers):
        if rng.random() < 0.05:
            database.close()
            database = connect(path)
        database.execute(f"pragma mmap_size={seed % 2 << 24}")
        source, target = rng.sample(range(ACCOUNTS), 2)
        database.execute("begin immediate")
        database.execute("update accounts set money = money - 1, padding = randomblob(2000) where id = ?", [source])
        database.execute("update accounts set money = money + 1 where id = ?", [target])
        database.execute("insert into transfers values (?, ?, randomblob(300))", [source, target])
        database.execute("commit")
        assert database.execute("select sum(money) from accounts").fetchone() == (0,)
    database.close()


def audit(path: str) -> int:
    """Each account must hold what its transfers add up to."""
    database = connect(path)
    assert database.execute("pragma integrity_check").fetchall() == [("ok",)], path
    money = [0] * ACCOUNTS
    transfers = database.execute("select source, target from transfers").fetchall()
    for source, target in transfers:
        money[source] -= 1
        money[target] += 1
    assert database.execute("select id, money from accounts order by id").fetchall() == list(enumerate(money)), path
    database.close()
    return len(transfers)


if __name__ == "__main__":
    if sys.argv[1] == "audit":
        print("\n".join(str(audit(path)) for path in sys.argv[2:]))
    else:
        create(sys.argv[2], sys.argv[3])
        movers = [
            multiprocessing.Process(target=move, args=(sys.argv[2], seed, int(sys.argv[5])))
            for seed in range(int(sys.argv[4]))
        ]
        for mover in movers:
            mover.start()
        for mover in movers:
            mover.join()
        sys.exit(any(mover.exitcode for mover in movers))
