"""What each app of the container fleet is like. Its place in the list decides, so every run has the same mix."""

import math
from dataclasses import dataclass

# Each base with a file that its programs load, and its share of the apps in tenths.
BASES = {
    "slim": ("/usr/bin/perl", 3),
    "python": ("/usr/bin/python3.11", 3),
    "node": ("/usr/lib/{machine}-linux-gnu/libnode.so.108", 3),
    "java": ("/usr/lib/jvm/java-17-openjdk-{architecture}/lib/server/libjvm.so", 1),
}
# Each real program with its base, and its limit in MiB.
PROGRAMS = {
    "json-server": ("node", 256),
    "node-red": ("node", 384),
    "radicale": ("python", 256),
    "gitea": ("python", 512),
}


@dataclass(frozen=True)
class Profile:
    """`start_ms` and `memory_mib` say nothing of a real `program`."""

    base: str
    program: str | None
    start_ms: int
    memory_mib: int
    own_layer_kib: int
    database_mib: int
    wal: bool
    calls_first: bool
    busy: bool

    @property
    def limit_mib(self) -> int:
        """An owner who sets a limit leaves room to spare."""
        return PROGRAMS[self.program][1] if self.program else round(1.25 * self.memory_mib) + 32


def profile(number: int) -> Profile:
    """A tenth are real programs, a twentieth call the network first, and half have a database.

    Starts are spread evenly on a log scale from 0.3 to 7 s. Most apps take 28 to 88 MiB, and every hundredth takes
    1,000, with a start in which there is time to fill it.
    """
    program = list(PROGRAMS)[number // 10 % len(PROGRAMS)] if number % 10 == 5 else None
    bases = [name for name, (_, tenths) in BASES.items() for _ in range(tenths)]
    large = number % 100 == 99
    return Profile(
        base=PROGRAMS[program][0] if program else bases[int(10 * _spread(number, 7))],
        program=program,
        start_ms=4000 if large else _between(300, 7000, _spread(number, 5)),
        memory_mib=1000 if large else round(28 + 60 * _spread(number, 2)),
        own_layer_kib=_between(100, 4000, _spread(number, 11)),
        database_mib=_database_mib(_spread(number, 3)),
        wal=_spread(number, 13) < 0.5,
        calls_first=number % 20 == 12,
        busy=number % 10 == 8,
    )


def _database_mib(place: float) -> int:
    """Of 450 databases, nine in ten hold 1 to 50 MiB, about a dozen 512 to 1,024, and the rest 50 to 200."""
    for first, last, least, most in ((0.5, 0.95, 1, 50), (0.95, 0.987, 50, 200), (0.987, 1, 512, 1024)):
        if first <= place < last:
            return _between(least, most, (place - first) / (last - first))
    return 0


def _spread(number: int, prime: int) -> float:
    """The multiples of each prime's root spread evenly from 0 to 1, and apart from those of the others."""
    return (number + 1) * math.sqrt(prime) % 1


def _between(least: int, most: int, share: float) -> int:
    return round(least * math.pow(most / least, share))
