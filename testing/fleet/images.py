"""Pushes an image for each app of the container fleet: a shared base, any real program, and a layer of its own.

It writes each app's keys to FOLDER/definitions.json, and its profile to FOLDER/profiles.json.
"""

import argparse
import gzip
import io
import json
import os
import platform
import random
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path

from testing.fleet.profiles import BASES, PROGRAMS, Profile, profile
from testing.fleet.registry import Registry

ROOT = Path(__file__).parents[2]
LAYERS = Path(os.environ.get("LAMPLIGHTER_FLEET_LAYERS", ROOT / "target/fleet-layers"))
ARCHITECTURE = {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()]
OWN_FILES = 40
CONFIG: dict[str, object] = {"Cmd": ["/fleet-app"], "User": "1000:1000", "Env": ["PATH=/usr/bin:/bin"]}


def main() -> None:
    """Takes the layers from where `layers` has built them."""
    options = _options()
    folder: Path = options.folder
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run([ROOT / "examples/app-mix/container/compile", folder / "app"], check=True)
    program = (folder / "app").read_bytes()
    profiles = {app: _varied(profile(number), options) for number, app in enumerate(options.apps)}
    registry = Registry(options.registry)
    names = sorted({name for one in profiles.values() for name in (one.base, one.program) if name})

    def define(app: str) -> dict[str, str]:
        one = profiles[app]
        own = registry.add_layer(_own_layer(program, one, options.service))
        layers = [*(shared[name] for name in (one.base, one.program) if name), own]
        keys = {"image": registry.add_image(app, layers, ARCHITECTURE, CONFIG), "memory": f"{one.limit_mib}MiB"}
        return keys | ({"volume": "/data", "volume-size": "2GiB"} if one.database_mib else {})

    with ThreadPoolExecutor(32) as pool:
        pushed = pool.map(lambda name: registry.add_layer((LAYERS / f"{name}.tar.gz").read_bytes()), names)
        shared = dict(zip(names, pushed, strict=True))
        # The drill fills the databases in this order.
        apps = sorted(profiles, key=lambda app: -profiles[app].database_mib)
        definitions = dict(zip(apps, pool.map(define, apps), strict=True))
    (folder / "definitions.json").write_text(json.dumps(definitions))
    (folder / "profiles.json").write_text(json.dumps({app: asdict(one) for app, one in profiles.items()}))


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--registry", required=True, metavar="HOST:PORT")
    parser.add_argument("--service", required=True, metavar="URL", help="what some apps call as they start")
    parser.add_argument("--largest-volume-mib", type=int, default=1024, help="with 0, no app has a volume")
    parser.add_argument("--busy", action="store_true", help="a tenth of the apps compute all the time")
    parser.add_argument("--only", choices=PROGRAMS, help="every app is this real program")
    parser.add_argument("folder", type=Path)
    parser.add_argument("apps", nargs="+")
    return parser.parse_args()


def _varied(one: Profile, options: argparse.Namespace) -> Profile:
    one = replace(one, database_mib=min(one.database_mib, options.largest_volume_mib), busy=one.busy and options.busy)
    if options.only:
        one = replace(one, program=options.only, base=PROGRAMS[options.only][0], calls_first=False)
    return replace(one, start_ms=_timed_start(one.program)[0]) if one.program else one


def _timed_start(program: str) -> tuple[int, str]:
    """Its milliseconds, and the path that answers at its end."""
    milliseconds, path = (LAYERS / f"{program}.start").read_text().split()
    return int(milliseconds), path


def _own_layer(program: bytes, one: Profile, service: str) -> bytes:
    settings = {
        "START_MS": one.start_ms,
        "MEMORY_MIB": one.memory_mib,
        "RUNTIME": BASES[one.base][0].format(machine=platform.machine(), architecture=ARCHITECTURE),
        "DATABASE_MIB": one.database_mib,
        "WAL": int(one.wal),
        "BUSY": int(one.busy),
        "CALLS_FIRST": one.calls_first and service,
        "PROGRAM_URL": one.program and "http://127.0.0.1:3000" + _timed_start(one.program)[1],
    }
    files = {f"assets/{number}": random.randbytes(one.own_layer_kib * 1024 // OWN_FILES) for number in range(OWN_FILES)}
    files["fleet-app"] = program
    files["profile"] = "".join(f"{key}={value}\n" for key, value in settings.items() if value).encode()
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for name, content in files.items():
            member = tarfile.TarInfo(name)
            member.size, member.mode = len(content), 0o755
            tar.addfile(member, io.BytesIO(content))
    return gzip.compress(archive.getvalue(), compresslevel=1)


if __name__ == "__main__":
    main()
