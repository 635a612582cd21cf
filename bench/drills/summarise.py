#!/usr/bin/env python3
"""Pools drill reports by scenario and release, and prints their figures side by side.

Arguments are reports named RELEASE/SCENARIO.SEED.json. Dark times are pooled over every sample of every run. Other
figures are listed for each run, in the order of the seeds.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Report = dict[str, Any]

FIGURES = {
    "promises broken": "violations",
    "healthy boxes sealed": "seals.of_healthy_boxes",
    "drill's longest lag, s": "requests.drill_send_lag_max_s",
    "machine's mean load": "machine.mean_load",
    "machine saturated, s": "machine.saturated_s",
    "dropped by the drill": "requests.dropped_by_drill",
    "read latency p50, s": "requests.read_latency_s.p50",
    "edges' peak, rps": "edge_peak.rps",
    "edges' sustained rps": "edge_peak.sustained_rps",
    "edges' cores at the peak": "edge_peak.edge_cores",
    "requests": "requests.sent",
    "failed": "requests.failed",
    "read in a handover p99, s": "requests.read_latency_in_handover_s.p99",
    "moves without a cause": "moves_by_cause.other",
    "claims lost, share": "claims.lost_race_share",
    "bucket rps, steady": "bucket_rps.steady",
    "fullest box over mean": "fullest_box_over_mean.start",
    "cold start, s": "cold_start_s.total",
    "new edge, s": "new_edge_s.max",
    "new hostname, s": "new_hostname_s.from_command_start.p99",
    "box PSS, MB": "usage.box.pss_mb.end.median",
    "box cores": "usage.box.cpu_cores.median",
}
PARTIES = ("victims", "bystanders", "faulted_edges", "bucket_trouble")
OUTAGE_FIGURES = ("away_s", "failed_reads", "waited_reads", "all_served_again_s", "moves")


def at(report: Report, path: str) -> object:
    """A figure, the length of a list, or None."""
    value: Any = report
    for name in path.split("."):
        value = (value or {}).get(name)
    return len(value) if isinstance(value, list) else value


def percentile(histogram: Counter[str], share: float) -> float | None:
    """By rank, in seconds."""
    rank = math.ceil(share * histogram.total())
    for ms in sorted(histogram, key=int):
        rank -= histogram[ms]
        if rank <= 0:
            return int(ms) / 1000
    return None


def each(runs: list[Report], path: str) -> str:
    """The figure of each run; empty if none has it."""
    values = [at(run, path) for run in runs]
    return " ".join(f"{value:.6g}" if isinstance(value, int | float) else "-" for value in values).strip(" -")


def by_event(runs: list[Report], key: str) -> Iterator[tuple[str, list[Report]]]:
    """Each event's entries, over all the runs."""
    events = defaultdict(list)
    for run in runs:
        for event in run[key]:
            events[f"{event['event']} {event['do']}"].append(event)
    yield from events.items()


def rows(runs: list[Report]) -> Iterator[tuple[str, str]]:
    """The figures of one release in one scenario."""
    yield "seeds", " ".join(str(run["seed"]) for run in runs)
    for name, path in FIGURES.items():
        if not name.startswith("box ") or runs[0]["boxes_per_process"] == 1:
            yield name, each(runs, path)
    for name, events in by_event(runs, "dark_by_event"):
        yield f"{name}: boxes; never back", "; ".join(str(sum(e[k] for e in events)) for k in ("boxes", "never_back"))
        for kind in ("dark", "at_least", "beyond_app_start"):
            pooled: Counter[str] = sum((Counter(event["histograms_ms"][kind]) for event in events), Counter())
            if kind != "beyond_app_start" or any(event["app_start"]["max"] for event in events):
                yield f"{name}: {kind} p50 p99 max", " ".join(str(percentile(pooled, p)) for p in (0.5, 0.99, 1))
        yield f"{name}: all rebound, s", each(events, "all_rebound_s")
    for name, events in by_event(runs, "failed_by_event"):
        for party in PARTIES:
            counts = [sum(event[party][kind] for event in events) for kind in ("reads", "writes", "long")]
            if any(counts) or party in PARTIES[:2]:
                yield f"{name}: {party} failed r/w/long", "/".join(map(str, counts))
        if exposed := sum(event["victims_rps"] for event in events):
            failed = sum(event["victims"]["reads"] + event["victims"]["writes"] for event in events)
            yield f"{name}: seconds of victims' traffic lost", f"{failed / exposed:.2f} of {exposed:.0f} rps"
            yield f"{name}: victims' reads p99, s", each(events, "victims_read_latency_s.p99")
    for number, outages in enumerate(zip(*(run["outages"] for run in runs), strict=False)):
        for figure in OUTAGE_FIGURES:
            yield f"outage {number}: {figure}", each(list(outages), figure)


def main() -> None:
    """Prints a Markdown table for each scenario."""
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    scenarios: dict[str, dict[str, list[Report]]] = defaultdict(lambda: defaultdict(list))
    for path in sorted(map(Path, sys.argv[1:]), key=lambda path: (path.name, path.parent.name)):
        scenarios[path.name.split(".")[0]][path.parent.name].append(json.loads(path.read_text()))
    for scenario, releases in scenarios.items():
        columns = [dict(rows(runs)) for runs in releases.values()]
        print(f"\n| {scenario} | {' | '.join(releases)} |\n|{'---|' * (len(releases) + 1)}")
        for name in dict.fromkeys(name for column in columns for name, value in column.items() if value):
            print(f"| {name} | {' | '.join(column.get(name, '') for column in columns)} |")


if __name__ == "__main__":
    main()
