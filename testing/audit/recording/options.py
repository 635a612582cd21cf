"""What can be chosen about a run."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal


@dataclass(frozen=True)
class Options:
    """The command line's flags, which `python3 -m testing.audit --help` explains."""

    out: Path
    seed: int
    duration: float
    boxes: int
    hostnames: int
    slots: int | None
    settings: dict[str, str]
    prepare: bool
    dial_out: bool
    phases: list[str]
    apps: Literal["demo", "command", "containers"]
    damage: str
    first_app_port: int

    @property
    def real_apps(self) -> bool:
        """Whether apps are processes that keep a log."""
        return self.apps != "demo"

    @property
    def marks(self) -> Path:
        """The folder of the files by which the audit tells its apps to misbehave."""
        return self.out / "work" / "marks"

    @property
    def outage_s(self) -> float:
        """Longer than any lease, and with ride-out long enough to see reads served past it."""
        return 34 if self.rides_out else 24

    @property
    def rides_out(self) -> bool:
        """Whether a box that is lost with its witnesses needs an operator's word."""
        return self.settings.get("ride-out", "off") != "off"
