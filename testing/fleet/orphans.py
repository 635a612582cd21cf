"""Reads a drill's orphans, each with its profile, its target and what its heir logged about it."""

import json
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from testing.fleet import logs
from testing.fleet.profiles import Profile

ABOUT_APP = re.compile(r"\w+ +(?:\S+ )?\S+: app (\S+[^: ]) (.*)")
REMARKABLE = re.compile("lost|failed|was not prepared|gives way|waits up|does not start")
# The steps that only a box's log shows. The others come from the store, the probes and the app itself.
LOGGED = {
    "notice": "was noticed",
    "image": "was prepared",
    "fetch": "loaded its volume",
    "volume": "opened its volume",
    "adopt": "was adopted",
}


@dataclass(frozen=True)
class Orphan:
    """One app after one death, through one edge. Times are seconds from the fault."""

    app: str
    fault_us: int
    heir: str | None
    profile: Profile | None
    dark: float
    target: float
    traffic: float
    steps: dict[str, float]
    remarks: list[str]
    log: list[tuple[float, str]]

    @property
    def excess(self) -> float:
        """Above 0, it missed its target."""
        return self.dark - self.target

    @property
    def cause(self) -> str:
        """Where it lost the most time."""
        at = self.steps
        if "run" not in at or "save" not in at:
            return "never back"
        notice = at.get("notice", 0)
        prepared = max(notice, *(min(at.get(step, 0), at["run"]) for step in ("image", "fetch")))
        losses = {
            "notice": notice,
            "image" if at.get("image", 0) >= at.get("fetch", 0) else "fetch": prepared - notice,
            "turn" if "adopt" in at else "not early": at["run"] - prepared,
            "open": at["open"] - at["run"],
            "load": at["load"] - at["open"] - (self.profile.start_ms / 1000 if self.profile else 0),
            "claim": at.get("claim", 0) - at.get("seal", 0),
            "after": at["save"] - max(at["load"], at.get("claim", 0)),
        }
        return max(losses, key=lambda name: losses[name])


def _target(profile: Profile | None, witnessed: bool) -> float:
    start = profile.start_ms / 1000 if profile else 0
    if witnessed:
        return start + 2.5
    return start + 8 if profile and profile.calls_first else max(9, start + 5)


def read(record: Path, report: dict[str, Any]) -> list[Orphan]:
    """Tiny images have no profiles."""
    listed = json.loads(path.read_text()) if (path := record / "profiles.json").exists() else {}
    profiles = {app: Profile(**fields) for app, fields in listed.items()}
    faults = [(note["node"], note["at"] / 1e6) for note in logs.notes(record, "fault")]
    told = defaultdict(list)
    for box, at, text in logs.lines(record):
        if found := ABOUT_APP.fullmatch(text):  # What an app prints itself has a colon after its name.
            told[box, found[1]].append((at, found[2]))
    orphans = []
    for one in report["containers"]["orphans"]:
        fault, dark, heir = one["fault_us"] / 1e6, one["dark_s"], one.get("served_by", one["heir"])
        log = [(at - fault, text) for at, text in told[heir, one["app"]] if -2 < at - fault <= dark]
        steps = {step: at for at, text in log for step, words in LOGGED.items() if text.startswith(words)}
        heirs_deaths = [at - fault for box, at in faults if box == one["heir"]]
        remarks = [f"heir died {at:.0f}" for at in heirs_deaths if -60 < at < dark]
        remarks += ["moved twice"] * (heir != one["heir"])
        remarks += sorted({text[:48] for _, text in log if REMARKABLE.match(text)})
        profile = profiles.get(one["app"])
        orphans.append(
            Orphan(
                one["app"],
                one["fault_us"],
                heir,
                profile,
                dark,
                _target(profile, report["settings"].get("witness") == "on"),
                one["requests"] / report["duration_s"],
                steps | one["steps_s"],
                remarks,
                log,
            )
        )
    return orphans
