"""Overwrites cached bytes once the keeper is paused, and prints what a reader with no lock sees meanwhile.

The arguments are what the file begins with, the flags with which the reader opens it, and who opens it first.
The writer opens it as SQLite does.
"""

import os
import sys
import threading
import time
from pathlib import Path

home = Path.home()
Path("file").write_bytes(sys.argv[1].encode().ljust(100, b"\0") + b"old" + bytes(5000))
flags = {"reader": sum(getattr(os, name) for name in sys.argv[2].split("|")), "writer": os.O_RDWR | os.O_NOFOLLOW}
opened = {who: os.open("file", flags[who]) for who in sorted(flags, key=lambda who: who != sys.argv[3])}
reader, writer = opened["reader"], opened["writer"]
os.pread(reader, 3, 100)
os.pwrite(writer, b"old", 100)
os.pread(reader, 3, 100)
print("ready", flush=True)
while not (home / "paused").exists():
    time.sleep(0.01)

writing = threading.Thread(target=os.pwrite, args=[writer, b"new", 100])
writing.start()
while "request_wait_answer" not in Path(f"/proc/{writing.native_id}/wchan").read_text():
    time.sleep(0.01)
reading = threading.Thread(target=lambda: print("saw", os.pread(reader, 3, 100).decode(), flush=True))
reading.start()
reading.join(timeout=0.5)
print("waiting" if reading.is_alive() else "not waiting", flush=True)
