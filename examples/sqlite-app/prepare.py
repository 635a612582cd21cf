#!/usr/bin/python3 -B
"""The `--app-prepare` step: fills this box's cache from a recent manifest, while the old owner may still be writing."""

import blobs
from snapshots import HINT, Cache

ATTEMPTS = 5


def main() -> None:
    """The owner deletes what it has replaced, so look again if something is missing. What was fetched is kept."""
    cache = Cache()
    for attempts_left in reversed(range(ATTEMPTS)):
        try:
            cache.fill(blobs.call("GET", HINT).decode())
        except OSError as error:
            if not attempts_left:
                raise SystemExit(f"fetched {len(cache.downloaded)} objects, and then: {error}") from error
        else:
            return


if __name__ == "__main__":
    main()
