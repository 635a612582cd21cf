"""The command line: records a run, judges a record, or does both."""

import argparse
import asyncio
import os
import random
import shutil
import sys
import time
from functools import partial
from pathlib import Path

from testing.audit import record
from testing.audit.entries import DAMAGES
from testing.audit.judging import verdict
from testing.audit.recording import run
from testing.audit.recording.node import StuckError
from testing.audit.recording.options import Options
from testing.audit.recording.phases import NAMES
from testing.drill.client import FleetError, isolate


def _setting(text: str) -> tuple[str, str]:
    key, value = text.split("=")
    return key, value


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m testing.audit",
        description="Runs a fleet under faults, and checks the record. Exits 1 if a promise is broken or untested.",
    )
    add = parser.add_argument
    add("--judge", type=Path, metavar="DIR", help="only judge the record in DIR")
    add("--out", type=Path, metavar="DIR", help="a new directory for the record (default: out/audit-TIME)")
    add("--seed", type=int, default=random.randrange(1_000_000), help="draws faults and load (default: a fresh one)")
    add("--duration", type=float, default=70, metavar="S", help="seconds of random faults (default: 70)")
    add("--boxes", type=int, default=10, choices=range(4, 21), metavar="N", help="4 to 20 (default: 10)")
    add("--hostnames", type=int, default=240, metavar="N", help="how many there are at the start (default: 240)")
    add("--slots", type=int, metavar="N", help="passed to init; a small number makes apps share slots")
    add("--set", dest="settings", nargs="+", default=[], type=_setting, metavar="KEY=VALUE", help="cluster settings")
    add("--prepare", action="store_true", help="give every box an --app-prepare program")
    add("--dial-out", action="store_true", help="have every second box connect to the edges")
    add("--only", dest="phases", nargs="+", choices=NAMES, default=NAMES, metavar="PHASE", help="run just these phases")
    add("--short", action="store_true", help="four boxes for five minutes: an outage, deploys, a storm and damage")
    apps = partial(parser.add_mutually_exclusive_group().add_argument, dest="apps", action="store_const")
    apps("--containers", const="containers", default="command", help="run each app from an image")
    apps("--demo-apps", const="demo", help="use --demo-app, not processes that keep a log")
    add("--damage", choices=DAMAGES, default=DAMAGES[0], help="what befalls the bucket (default: old-disk)")
    add("--first-app-port", type=int, default=28100, metavar="P", help="each box takes 80 from here (default: 28100)")
    return parser


def _main() -> int:
    parser = _parser()
    if parser.parse_args().short:
        parser.set_defaults(
            boxes=4, hostnames=60, slots=32, duration=120, phases=["outage", "deploys", "storm", "damage"]
        )
    flags = vars(parser.parse_args())
    del flags["short"]
    directory = flags.pop("judge")
    if directory is None:
        directory = (flags.pop("out") or Path("out", time.strftime("audit-%Y%m%d-%H%M%S"))).resolve()
        if directory.exists():
            parser.error(f"{directory} already exists")
        if flags["hostnames"] < 1:
            parser.error("--hostnames must be at least 1")
        if flags["prepare"] and flags["apps"] != "command":
            parser.error("--prepare goes with neither --containers nor --demo-apps")
        if flags["apps"] == "containers" and (os.geteuid() or not shutil.which("umoci")):
            parser.error("--containers needs root, and the packages that docs/containers.md lists")
        if flags["apps"] == "containers":
            isolate()
        flags["settings"] = dict(flags["settings"])
        directory.mkdir(parents=True)
        print(f"audit: seed {flags['seed']}, record in {directory}", file=sys.stderr)
        try:
            asyncio.run(run.record(Options(out=directory, **flags)))
        except (StuckError, FleetError, KeyboardInterrupt, asyncio.CancelledError) as error:
            print(f"audit: the run did not finish: {str(error) or 'interrupted'}", file=sys.stderr)
            return 1
    elif not (directory / record.JOURNAL).exists():
        parser.error(f"{directory} holds no record")
    try:
        return 0 if verdict.report(record.read(directory), sys.stdout) else 1
    except record.DamagedError as error:
        print(f"audit: the record is damaged: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(_main())
