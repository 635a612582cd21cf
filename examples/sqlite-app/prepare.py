#!/usr/bin/python3 -B
"""The `--app-prepare` step: fills this box's cache with recent chunks, while the old owner may still be writing."""

import urllib.error
from http import HTTPStatus

import blobs
from snapshots import HINT, Cache


def recent_chunks() -> list[str]:
    """None if the app has saved nothing. That is no failure, which would hold up its move."""
    try:
        return blobs.call("GET", HINT).decode().split()
    except urllib.error.HTTPError as error:
        # S3 gives 403 for a missing object if the key may not list.
        if error.code not in {HTTPStatus.NOT_FOUND, HTTPStatus.FORBIDDEN}:
            raise
        return []


if __name__ == "__main__":
    Cache().warm(recent_chunks())
