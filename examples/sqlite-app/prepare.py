#!/usr/bin/python3 -B
"""The `--app-prepare` step: fills this box's cache with recent chunks, while the old owner may still be writing."""

import blobs
from snapshots import HINT, Cache

if __name__ == "__main__":
    Cache().warm(blobs.call("GET", HINT).decode().split())
