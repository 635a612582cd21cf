"""Reads what the nodes of a container drill logged while it ran."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

LINE = re.compile(r"([-\d]+T[:.\d]+)Z (.*)")


def notes(record: Path, kind: str) -> list[dict[str, Any]]:
    """The drill's own notes of that kind."""
    with (record / "notes.jsonl").open() as file:
        return [json.loads(line) for line in file if f'"note":"{kind}"' in line]


def lines(record: Path) -> Iterator[tuple[str, float, str]]:
    """Each with its node, and its time in epoch seconds of the drill's clock."""
    began, ended = (notes(record, kind)[0]["at"] / 1e6 for kind in ("started", "ended"))
    for node, skew_ms in notes(record, "clocks")[0]["skews_ms"].items():
        for line in (record / "logs" / f"{node}.log").read_text(errors="replace").splitlines():
            if found := LINE.fullmatch(line):
                at = datetime.fromisoformat(found[1] + "+00:00").timestamp() - skew_ms / 1000
                if began <= at <= ended:
                    yield node, at, found[2]


def warnings(record: Path) -> Counter[str]:
    """Counts them, without the words that hold a name or a number."""
    texts = (text for _, _, text in lines(record) if text.startswith(("WARN", "ERROR")))
    return Counter(" ".join(word for word in text.split()[1:] if not re.search(r"\d", word))[:90] for text in texts)
