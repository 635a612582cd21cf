"""Says where a failover's time went, on separate machines: python3 -m bench.phases RECORD...

Each RECORD is from `bench.machines`, with every machine's logs, and with `bench.sampler`'s output as ADDRESS.samples.
The CPU of the programs that $RELAYS names, such as HAProxy or a tunnel, counts as sending.
"""

import bisect
import gzip
import json
import os
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from bench.sampler import EVERY_S
from testing.fleet import logs, orphans
from testing.fleet.summary import percentile, slowest_first

STEPS = ("notice", "image", "fetch", "run", "load", "seal", "claim", "answer", "save")
# The columns of /proc/stat.
TICKS = ("computing", "computing", "computing", "waiting", "disk", "sending", "sending", "steal")
RELAYS = os.environ.get("RELAYS", "haproxy").split()
OURS = {"box", "guard", "keeper", "edge", "store", "drill", "fleet"}
PUT_S, LEASE_S, WITNESSED_LEASE_S, YOUNG_S = 0.05, 7.2, 1.0, 20


@dataclass(frozen=True)
class Item:
    """An orphaned app, or a slot of a lost site. Steps are in seconds from the fault."""

    record: Path
    fault: float
    heir: str
    steps: dict[str, float]
    dark: float
    limit: float | None = None

    def awaits(self, at: float) -> str:
        """What it lacks at that moment."""
        lacks = {step for step, done in self.steps.items() if done > at}
        if "notice" in lacks:
            return "news of the death"
        if lacks & {"image", "fetch"}:
            return "an image or a volume"
        if "load" in lacks and "run" not in lacks:
            return "the app's own pauses"
        if "seal" in lacks:
            return "the lease"
        return "the claim" if "claim" in lacks else "a start or an answer"


def containers(record: Path, report: dict[str, Any]) -> Iterator[Item]:
    """At best an app starts as its box dies, or after the claim if it needs the network.

    It then waits for the lease and four puts: the seal, the claim, the volume's opening and the save.
    """
    witnessed = report["settings"].get("witness") == "on"
    for one in slowest_first(orphans.read(record, report)):
        if one.heir and one.profile:
            claim = (WITNESSED_LEASE_S if witnessed else one.steps.get("beat", 0) + LEASE_S) + 2 * PUT_S
            start = one.profile.start_ms / 1000
            limit = (claim + start if one.profile.calls_first else max(claim, start)) + 2 * PUT_S
            yield Item(record, one.fault_us / 1e6, one.heir, one.steps, one.dark, limit)


def crc32c(hostname: str) -> int:
    """The drill samples hostnames by it, and Python's library lacks it."""
    crc = 0xFFFFFFFF
    for byte in hostname.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def site(record: Path) -> Iterator[Item]:
    """A slot has its answer once each probed hostname has answered through each edge that is left."""
    faults = json.loads((record / "faults.json").read_text())["faults"]
    fault = {node: one["at_ms"] / 1000 for one in faults for node in one["nodes"]}
    began, owner = min(fault.values()), {}
    seals: dict[str, float] = {}
    claims: dict[int, tuple[float, str]] = {}
    with (record.parent / "audit.jsonl").open() as audit:
        for write in map(json.loads, audit):
            (folder, _, name), at, writer = write["key"].partition("/"), write["t"] / 1000, write["client"][4:]
            if write["outcome"] != "applied":
                continue
            if folder == "beats" and name in fault and at > began and writer != name:
                seals.setdefault(name, at)
            elif folder == "apps" and name.isdigit() and at < began + 0.5 and json.loads(write["body"]).get("owner"):
                owner[int(name)] = json.loads(write["body"])["owner"]["box"]
            elif folder == "apps" and name.isdigit() and owner.get(int(name)) in fault and writer not in fault:
                claims.setdefault(int(name), (at, writer))
    slots = {name: slot for note in logs.notes(record, "slots") for name, slot in note["slots"].items()}
    one_in = logs.notes(record, "setup")[0]["probe_one_in"]
    answers: dict[tuple[str, str], float] = {}
    with gzip.open(record / "requests.tsv.gz", "rt") as requests:
        for _, done, _, edge, name, status, _, _, box, *_ in (line.split("\t") for line in requests):
            if slots.get(name) in claims and status == "200" and box not in fault and int(done) / 1e6 > began:
                answers.setdefault((name, edge), int(done) / 1e6)
    answered: dict[int, float] = defaultdict(float)
    for (name, _), at in answers.items():
        if crc32c(name) % one_in == 0:
            answered[slots[name]] = max(answered[slots[name]], at)
    for slot, (at, heir) in claims.items():
        steps = {"seal": seals[owner[slot]], "claim": at} | ({"answer": answered[slot]} if slot in answered else {})
        since = fault[owner[slot]]
        yield Item(record, began, heir, {step: at - since for step, at in steps.items()}, max(steps.values()) - since)


@cache
def samples(record: Path, node: str) -> list[dict[str, Any]]:
    """Those of the machine that ran the node. The last line may be cut short."""
    lines = (record / f"{'.'.join(node.split('-')[1:5])}.samples").read_text().splitlines()[:-1]
    return list(map(json.loads, lines))


def spent(record: Path, node: str, span: tuple[float, float], waits: Callable[[float], list[str]]) -> Counter[str]:
    """Core-seconds and bytes. A container box has the last core. An idle core waits for what its orphans lack."""
    all_samples, total = samples(record, node), Counter[str]()
    first, last = (bisect.bisect(all_samples, at - EVERY_S / 2, key=lambda one: one["at"]) for at in span)
    for before, after in zip(all_samples[first:last], all_samples[first + 1 : last + 1], strict=False):
        cores = range(len(after["cores"]))[-1 if (record / "profiles.json").exists() and "box" in node else 0 :]
        for core in cores:
            for kind, old, new in zip(TICKS, before["cores"][core], after["cores"][core], strict=True):
                total["all"] += (new - old) / 100
                total[kind] += (new - old) / 100
                for what in (awaited := waits(after["at"] - EVERY_S / 2)) if kind == "waiting" else ():
                    total[f"waiting for {what}"] += (new - old) / 100 / len(awaited)
        for _, name, age_s, core, ticks in after["processes"]:
            if core in cores and name in RELAYS:
                total.update({"sending": ticks / 100, "computing": -ticks / 100})
            elif core in cores:
                kind = name if name in OURS else "new processes" if age_s < YOUNG_S else "older processes"
                total[f"computing in {kind}"] += ticks / 100
        total["seconds"] += after["at"] - before["at"]
        # A tunnel's bytes pass several links, so the busiest stands for all.
        carried = (sum(now) - sum(before["links"].get(link, now)) for link, now in after["links"].items())
        total["MB on the network"] += max(carried) / 1e6
        total["MB on disk"] += (sum(after["disk"]) - sum(before["disk"])) / 1e6
    return total


def shares(name: str, totals: list[Counter[str]]) -> str:
    """Of the cores' time. Processes that ended between two samples are in `computing`, and in none of its parts."""
    total = sum(totals, Counter[str]())
    rates = [
        f"{total.pop(key, 0) / total['seconds']:.1f} {key} a second" for key in ("MB on the network", "MB on disk")
    ]
    whole, _ = total.pop("all"), total.pop("seconds")
    parts = [f"{key} {value / whole:.1%}" for key, value in sorted(total.items()) if value > whole / 1000]
    return f"{name}: " + ", ".join(parts + rates)


def at_ranks(values: list[float], *ranks: float) -> str:
    """As cells of a table."""
    return " | ".join(f"{percentile(values, rank):.2f}" for rank in ranks)


def main() -> None:
    """An heir has finished a step once all its orphans of that death have."""
    items: list[Item] = []
    edges, hubs = {}, {}
    for record in map(Path, sys.argv[1:]):
        report = json.loads((record / "report.json").read_text())
        found = list(containers(record, report) if "containers" in report else site(record))
        dead = {node for one in json.loads((record / "faults.json").read_text())["faults"] for node in one["nodes"]}
        nodes = logs.notes(record, "clocks")[0]["skews_ms"]
        edges[record] = [node for node in nodes if node.startswith("edge") and node not in dead]
        machines = {path.stem.replace(".", "-") for path in record.glob("*.samples")}
        hubs[record] = [f"hub-{one}" for one in machines - {"-".join(node.split("-")[1:5]) for node in nodes}]
        items += found
    heirs = defaultdict(list)
    for item in items:
        heirs[item.record, item.fault, item.heir].append(item)
    print(f"{len(items)} orphans, {len(heirs)} heirs\n| step | heirs: half | 90% | last | orphans: p50 | p99 |")
    for step in STEPS:
        done = [[one.steps[step] for one in some if step in one.steps] for some in heirs.values()]
        if each := [at for some in done for at in some]:
            last = [max(some) for some in done if some]
            print(f"| {step} | {at_ranks(last, 0.5, 0.9, 1)} | {at_ranks(each, 0.5, 0.99)} |")
    if limits := [item.limit for item in items if item.limit]:
        last = [max(one.limit or 0 for one in some) for some in heirs.values()]
        print(f"| limit | {at_ranks(last, 0.5, 0.9, 1)} | {at_ranks(limits, 0.5, 0.99)} |")

    ends = {key: max(one.dark for one in some) for key, some in heirs.items()}
    most = percentile(list(ends.values()), 0.9)

    def heirs_time(key: tuple[Path, float, str], begin: float, end: float) -> Counter[str]:
        record, fault, heir = key

        def waits(at: float) -> list[str]:
            return [one.awaits(at - fault) for one in heirs[key] if one.dark > at - fault]

        return spent(record, heir, (fault + begin, fault + end), waits)

    print(shares(f"heirs, up to {most:.2f} s", [heirs_time(key, 0, min(end, most)) for key, end in ends.items()]))
    print(shares("the last tenth, from then on", [heirs_time(key, most, end) for key, end in ends.items()]))
    for name, nodes in (("edges", edges), ("the hub", hubs)):
        spans = {(record, node, (fault, fault + most)) for record, fault, _ in heirs for node in nodes[record]}
        print(shares(name, [spent(*one, lambda _: []) for one in spans]))
    for key in sorted(ends, key=lambda key: -ends[key])[:8]:
        print(shares(f"{key[2]}, with {len(heirs[key])} in {ends[key]:.1f} s", [heirs_time(key, 0, ends[key])]))


if __name__ == "__main__":
    main()
