#!/usr/bin/env python3
"""Scores each lease over a year at the reference size, and draws journal/lease-curve.svg.

Dark times and request rates are inputs, from journal/figures-0.3.0.md. The scores and costs are arithmetic on them.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

HOSTNAMES = 40_000
PER_BOX = HOSTNAMES / 600
POOL = HOSTNAMES / 3
CRASH_S = 0.9
HANDOVER_S = 0.25
CLAIMS_OF_A_POOL_S = 2.3
RESUME_S = 1.0
EDGE_HOLDS_S = 25.0


@dataclass(frozen=True)
class Lease:
    """One setting, with its dark times and its quiet requests a second."""

    name: str
    seconds: float
    dark_p50: float
    dark_p99: float
    writes_and_lists: float
    reads: float

    @property
    def rides_out(self) -> float:
        """The outage that no box notices: the lease less its margins, one beat period and one retry."""
        return self.seconds * (0.989 - 1.05 / 4.5) - 0.25 - 0.7

    @property
    def dollars_a_month(self) -> float:
        """At $5 a million puts or lists, and $0.40 a million gets."""
        return (5.0 * self.writes_and_lists + 0.4 * self.reads) * 30 * 86_400 / 1e6

    def year(self, blips: float, waiting_is_dark: bool) -> float:
        """Dark seconds per hostname. `blips` scales the counts of uplink losses and outages."""
        typical_ride = self.seconds * (0.989 - 0.5 / 4.5) - 0.25
        death = self.dark_p50

        def pause(seconds: float) -> float:
            return death if seconds > death else seconds * waiting_is_dark

        def uplink(seconds: float) -> float:
            return (seconds > typical_ride) * (RESUME_S + CLAIMS_OF_A_POOL_S)

        def outage(seconds: float) -> float:
            lapse = (seconds > typical_ride) * (seconds - typical_ride + RESUME_S)
            return lapse if waiting_is_dark else max(0.0, lapse - EDGE_HOLDS_S)

        boxes = (300 + 3 * 40 + 12 * 4) * death + 600 * CRASH_S + 6000 * pause(3) + 600 * pause(10) + 60 * pause(40)
        pools = death + CLAIMS_OF_A_POOL_S + blips * (24 * uplink(5) + 12 * uplink(20) + 15 * uplink(120))
        outages = blips * (16 * outage(3) + 8 * outage(10) + 3 * outage(22) + 4 * outage(60))
        return (boxes * PER_BOX + pools * POOL) / HOSTNAMES + outages + 52 * HANDOVER_S * waiting_is_dark


PLAIN = [
    Lease("4 s", 4, 4.22, 5.09, 686, 118),
    Lease("8 s", 8, 7.76, 8.94, 348, 118),
    Lease("12 s", 12, 11.30, 12.83, 239, 120),
    Lease("20 s", 20, 18.51, 20.88, 150, 121),
]
WITNESSED = Lease("witnessed", 20, 3.78, 4.41, 147, 118)


def panel(left: int, title: str, value: Callable[[Lease], float]) -> str:
    """One chart, as SVG elements."""
    top = max(map(value, PLAIN))

    def point(lease: Lease) -> tuple[float, float]:
        return left + 10 * lease.seconds - 15, 200 - 145 * value(lease) / top

    line = " ".join(f"{x:.0f},{y:.0f}" for x, y in map(point, PLAIN))
    parts = [
        f'<text x="{left + 105}" y="20" font-weight="bold">{title}</text>',
        f'<path d="M{left} 200h210" stroke="#888"/><polyline points="{line}" fill="none" stroke="#2763b0"/>',
    ]
    for lease in [*PLAIN, WITNESSED]:
        x, y = point(lease)
        colour, offset = ("#c8580a", 17) if lease is WITNESSED else ("#2763b0", -9)
        label = f"{value(lease):.1f}" if top < 100 else f"{value(lease):.0f}"
        parts.append(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="4" fill="{colour}"/>')
        parts.append(f'<text x="{x:.0f}" y="{y + offset:.0f}" fill="{colour}">{label}</text>')
    parts += [f'<text x="{point(lease)[0]:.0f}" y="216">{lease.name}</text>' for lease in PLAIN]
    return "\n".join(parts)


def main() -> None:
    """Print the table's rows, and draw the picture."""
    for lease in [*PLAIN, WITNESSED]:
        scores = [
            " / ".join(f"{lease.year(blips, waiting):.0f}" for blips in (1, 3, 1 / 3)) for waiting in (True, False)
        ]
        print(f"| {lease.name} | {lease.rides_out:.1f} s | ${lease.dollars_a_month:,.0f} | {' | '.join(scores)} |")
    panels = [
        panel(10, "dark time p99, s", lambda lease: lease.dark_p99),
        panel(240, "outage ridden out, s", lambda lease: lease.rides_out),
        panel(470, "dollars a month", lambda lease: lease.dollars_a_month),
        panel(700, "yearly dark s per hostname", lambda lease: lease.year(1, True)),
    ]
    Path(__file__).parent.parent.joinpath("journal/lease-curve.svg").write_text(
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 920 250" font-family="sans-serif" font-size="12"'
        ' text-anchor="middle">\n<rect width="920" height="250" fill="#fff"/>\n'
        + "\n".join(panels)
        + '\n<text x="460" y="240">By lease, through the bucket alone. <tspan fill="#c8580a">Orange: witnessed.</tspan>'
        "</text>\n</svg>\n"
    )


if __name__ == "__main__":
    main()
