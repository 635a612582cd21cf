"""A record on disk: the audit's own journal, the store's log and the apps' log."""

import json
from collections.abc import Iterator
from dataclasses import asdict
from pathlib import Path
from typing import Any, get_args

from audit.entries import Activity, Entry, StaleWrite, Write

JOURNAL = "journal.jsonl"
STORE_LOG = "store.jsonl"
APP_LOG = "apps.jsonl"


class Journal:
    """Appends entries as they happen."""

    def __init__(self, directory: Path) -> None:
        """Starts the journal of a new record."""
        self._file = (directory / JOURNAL).open("x", buffering=1)

    def add(self, entry: Entry) -> None:
        """Writes one line."""
        self._file.write(json.dumps({"entry": type(entry).__name__, **asdict(entry)}) + "\n")

    def close(self) -> None:
        """Ends the journal."""
        self._file.close()


def read(directory: Path) -> list[Entry]:
    """Returns every entry of a record."""
    kinds = {kind.__name__: kind for kind in get_args(Entry)}
    entries: list[Entry] = [kinds[line.pop("entry")](**line) for line in _lines(directory / JOURNAL)]
    for line in _lines(directory / STORE_LOG):
        if line["outcome"] == "applied":
            entries.append(_write(line))
        elif line["outcome"] == "refused_generation":
            entries.append(StaleWrite(line["t"] / 1000, line["key"], line["client"]))
    if (directory / APP_LOG).exists():
        entries += [Activity(**line) for line in _lines(directory / APP_LOG)]
    return entries


def _write(line: dict[str, Any]) -> Write:
    return Write(
        at=line["t"] / 1000,
        key=line["key"],
        client=line["client"],
        etag=line.get("etag"),
        previous_etag=line.get("previous_etag"),
        generation=line.get("generation"),
        body=line.get("body") or "",
    )


def _lines(path: Path) -> Iterator[dict[str, Any]]:
    with path.open() as file:
        for line in file:
            if line.endswith("\n"):  # A killed writer may leave half a line at the end.
                yield json.loads(line)
