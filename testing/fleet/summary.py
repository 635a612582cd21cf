"""Pools the records of container drills, and prints their figures: python3 -m testing.fleet.summary RECORD...

Each record also gets timelines.txt, with every orphan's steps and its heir's log, furthest over its target first.
"""

import json
import math
import statistics
import sys
from collections import Counter
from collections.abc import Callable
from itertools import accumulate
from pathlib import Path
from typing import Any

from testing.fleet import failures, logs
from testing.fleet import orphans as reading
from testing.fleet.orphans import Orphan
from testing.fleet.profiles import Profile

SLOWEST_SHOWN = 3
WARNINGS_SHOWN = 3
SHOWN = ["notice", "image", "fetch", "claim", "volume", "run", "open", "load", "adopt", "answer", "save"]
CLASSES: dict[str, Callable[[Profile], bool]] = {
    "start<1s": lambda one: one.start_ms < 1000 and not one.calls_first,
    "1-4s": lambda one: 1000 <= one.start_ms <= 4000 and not one.calls_first,
    ">4s": lambda one: one.start_ms > 4000 and not one.calls_first,
    "network": lambda one: one.calls_first,
    "real": lambda one: one.program is not None,
    "no-volume": lambda one: one.database_mib == 0,
    "1-50MiB": lambda one: 0 < one.database_mib <= 50,
    "51-511": lambda one: 50 < one.database_mib < 512,
    "512+": lambda one: one.database_mib >= 512,
}


def main() -> None:
    """The most important lines come last."""
    pooled, conditions = [], []
    for record in map(Path, sys.argv[1:]):
        report = json.loads((record / "report.json").read_text())
        orphans = reading.read(record, report)
        with (record / "timelines.txt").open("w") as file:
            for one in slowest_first(orphans):
                print(_timeline(one), *(f"  {at:6.2f} {text}" for at, text in one.log), sep="\n", file=file)
        pooled += orphans
        conditions += failures.worst(record, orphans)
        warned = logs.warnings(record).most_common(WARNINGS_SHOWN)
        conditions += [*(f"warned {count} times: {text}" for text, count in warned), _conditions(record, report)]
    print(*_figures(pooled), *conditions, sep="\n")


def _figures(orphans: list[Orphan]) -> list[str]:
    if not orphans:
        return []
    ranked = slowest_first(orphans)
    slow = ranked[: math.ceil(len(ranked) / 10)]
    groups = {name: [one for one in orphans if one.profile and fits(one.profile)] for name, fits in CLASSES.items()}
    dark, excess = [one.dark for one in orphans], [one.excess for one in orphans]
    causes = Counter(one.cause for one in ranked if one.excess > 0)
    traffic = [one.traffic for one in orphans]
    return [
        *map(_timeline, ranked[:SLOWEST_SHOWN]),
        "step median/slowest tenth: " + " ".join(filter(None, (_step(step, ranked, slow) for step in SHOWN))),
        "missed by cause: " + ", ".join(f"{cause} {count}" for cause, count in causes.most_common()),
        "class p50/p99/missed: " + " ".join(_class(name, group) for name, group in groups.items() if group),
        f"{len({one.fault_us for one in orphans})} deaths, {len(ranked)} orphans, "
        f"{sum('adopt' in one.steps for one in ranked)} adopted, "
        f"{sum(bool(one.remarks) for one in slow)} of the slowest {len(slow)} with a remark",
        f"dark p50/p90/p99/max {_spread(dark)}, by traffic {_spread(dark, traffic)}",
        f"less target {_spread(excess)}, by traffic {_spread(excess, traffic)}; missed {_missed(orphans)}",
    ]


def slowest_first(orphans: list[Orphan]) -> list[Orphan]:
    """Each through its slowest edge."""
    worst = {(one.app, one.fault_us): one for one in sorted(orphans, key=lambda one: one.dark)}
    return sorted(worst.values(), key=lambda one: -one.excess)


def _timeline(one: Orphan) -> str:
    words = [one.app.split(".")[0]]
    if profile := one.profile:
        words += [profile.program or profile.base, f"{profile.start_ms / 1000:.1f}s"]
        words += [f"{profile.database_mib}MiB"] * (profile.database_mib > 0) + ["network"] * profile.calls_first
    steps = sorted((step for step in SHOWN if step in one.steps), key=lambda step: one.steps[step])
    told = " ".join(f"{step} {one.steps[step]:.1f}" for step in steps)
    return f"{' '.join(words)} on {one.heir}: {told}" + "".join(f"; {remark}" for remark in one.remarks)


def percentile(values: list[float], share: float, weights: list[float] | None = None) -> float:
    """By rank."""
    ranked = sorted(zip(values, weights or [1] * len(values), strict=True))
    sums = list(accumulate(weight for _, weight in ranked))
    return next(value for (value, _), total in zip(ranked, sums, strict=True) if total >= share * sums[-1])


def _spread(values: list[float], weights: list[float] | None = None) -> str:
    return "/".join(f"{percentile(values, share, weights):.2f}" for share in (0.5, 0.9, 0.99, 1))


def _missed(orphans: list[Orphan]) -> str:
    return f"{sum(one.excess > 0 for one in orphans) / len(orphans):.1%}"


def _class(name: str, group: list[Orphan]) -> str:
    dark = [one.dark for one in group]
    return f"{name} {percentile(dark, 0.5):.1f}/{percentile(dark, 0.99):.1f}/{_missed(group)}"


def _step(step: str, *groups: list[Orphan]) -> str:
    times = [[one.steps[step] for one in group if step in one.steps] for group in groups]
    medians = "/".join(f"{statistics.median(some):.2f}" if some else "-" for some in times)
    return f"{step} {medians}" if times[0] else ""


def _disks(sizes: Path) -> list[str]:
    """A fleet on separate machines leaves no sizes."""
    if not sizes.exists():
        return []
    mib_in = {folder.rstrip("/"): int(mib) for mib, folder in map(str.split, sizes.read_text().splitlines())}
    disks = [mib for folder, mib in mib_in.items() if folder[-1].isdigit()]
    return [f"disk MiB {statistics.mean(disks):.0f} (most {max(disks)}, store {mib_in['store']})"]


def _conditions(record: Path, report: dict[str, Any]) -> str:
    containers, failed = report["containers"], report["failed"]["bystanders"]
    boxes = containers["busiest_over_mean"]
    broken = [name for name, check in report["checks"].items() if check["broken"]]
    parts = [
        f"{record.name} seed {report['seed']}: {'FAIL ' + ' '.join(broken) if broken else 'PASS'}",
        f"{report['requests']['sent'] / report['duration_s']:.0f} requests/s",
        f"bystanders failed {failed['reads'] + failed['writes']}",
        f"healthy sealed {report['seals']['of_healthy_boxes']}",
        f"never back {report['dark_s']['never_back']}",
        f"unmeasured {report['dark_s']['unmeasured']}",
        f"databases whole {containers['databases']['found_whole']}/{containers['databases']['all']}",
        f"box memory {containers['memory_share_at_start']:.0%} (most {containers['fullest_box_share']:.0%})",
        f"kills {containers['memory_kills']}",
        "cores " + " then ".join(f"{sample.get('mean_cores', 0):.2f}" for sample in boxes.values()),
        f"bucket {report['bucket_rps']['steady']}/s",
        *_disks(record / "disks.tsv"),
        f"machine {report['machine']['mean_load']:.0%} (saturated {report['machine']['saturated_s']} s)",
        *(f"{one['of']} grew in {one['grew']}/{one['processes']}" for one in report["growth"] if one["grew"]),
    ]
    if blow := containers.get("one_blow"):
        parts.append(f"all awake {blow['all_awake_s']} s (floor {blow['all_awake_floor_s']})")
    return ", ".join(parts)


if __name__ == "__main__":
    main()
