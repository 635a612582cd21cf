"""Writes the index of journal/bugs: python3 -m testing.suite.bug_index.

A bug is open while the manual links to its page. Its subject is guessed from its words.
"""

import re
from pathlib import Path

from testing.suite.pool import ROOT

INDEX = ROOT / "journal/bugs/README.md"

# The first that matches wins, so the narrow ones come first.
SUBJECTS = {
    "Tests and tools": r"^[^(]*(\btests?\b|checks that|stand-in store|drill|\wit fails|bin/)|the checker",
    "Volumes": r"\bvolume(s|'s)?\b(?! /| was missing)|keeper|forgotten save|\bfuse\b|live sqlite",
    "The Java library and drivers": r"library|embedded|driver|\bjvm\b|system\.exit|ownership\.|last resort",
    "Witnesses and outages": r"witness|\brid(e|es|er|ing)\b|outage|\bseats?\b|confirm-down|vouch",
    "Upgrades and changes of bucket": r"upgrad|cluster move|convert|conversion|\bformat|\b0\.\d\.\d|release's",
    "Backups and damage": r"restor|recover\b|backup|halt|went back|forg[eo]t|corrupt|damage|lost (bind|state|page)",
    "Images and containers": r"image|registry|container|layer|manifest|\bpull|fetch|name server|32-bit|\bpin\b",
    "Deploys, jobs and secrets": r"deploy|rollback|secret|\bjobs?\b|schedul|\ba set\b|take-back|definition",
    "HTTP": r"upload|repl(y|ies)|websocket|stream|download|nginx|caddy|haproxy|chunk|header|\b50[24]|uvicorn|\bshed",
    "Hostnames, commands and the API": r"hostname|import|export|wildcard|catalog|delet|sign-up|`status|`apps|/v1",
    "Stores": r"\bstore\b|minio|seaweed|azure|credential|doctor|`init`|endpoint|certificate|\bsts\b",
    "Stopping and isolating apps": r"guard|sigterm|freez|froze|thaw|daemon|cgroup|wrapper|sidecar|signal|\buser|paus",
    "Placement and starts": r"balanc|drain|placement|memory|\broom\b|\bpool|probation|\bmov|wake|harmful|held back",
    "Leases and failover": r"lease|seal|beat|warden|heir|claim|orphan|standby|\bslot|roster|death|dead|laps|brown-out",
}


def status(page: Path, manual: dict[str, str]) -> str:
    """Open, a limit, or closed."""
    linking = {name for name, text in manual.items() if f"journal/bugs/{page.name}" in text}
    return "Limits" if "limits.md" in linking else "Open" if linking else "Closed"


def subject(title: str, text: str) -> str:
    """The first that fits the title, or else the one that the text says most of."""
    fitting = [name for name, words in SUBJECTS.items() if re.search(words, title.lower())]
    return fitting[0] if fitting else max(SUBJECTS, key=lambda name: len(re.findall(SUBJECTS[name], text.lower())))


def by_number(page: Path) -> str:
    """Sorts F9 before F10."""
    return re.sub(r"\d+", lambda number: number[0].zfill(10), page.name)


def index() -> str:
    """The whole page."""
    manual = {name: (ROOT / "docs" / name).read_text() for name in ("known-issues.md", "limits.md", "performance.md")}
    links: dict[tuple[str, str], list[str]] = {}
    for page in sorted(set(INDEX.parent.glob("*.md")) - {INDEX}, key=by_number):
        title, _, text = page.read_text().removeprefix("# ").partition("\n")
        links.setdefault((subject(title, text), status(page, manual)), []).append(f"- [{title}]({page.name})")

    statuses = ("Open", "Limits", "Closed")
    lines = [
        "# Bugs",
        "",
        "`python3 -m testing.suite.bug_index` writes this page, and guesses each subject from its words.",
        "An *open* bug is a [known issue](../../docs/known-issues.md), or a missed target.",
        "A *limit* [cannot be fixed](../../docs/limits.md).",
        "A *closed* one was fixed, went with its feature, became part of another, or was no bug.",
        "",
        "| subject | open | limits | closed |",
        "|---|---|---|---|",
    ]
    for name in SUBJECTS:
        anchor = name.lower().replace(",", "").replace(" ", "-")
        counts = " | ".join(str(len(links.get((name, each), []))) for each in statuses)
        lines.append(f"| [{name}](#{anchor}) | {counts} |")
    for name in SUBJECTS:
        lines += ["", f"## {name}"]
        for each in statuses:
            if (name, each) in links:
                lines += ["", f"**{each}**", "", *links[name, each]]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    INDEX.write_text(index())
