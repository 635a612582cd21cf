"""Overwrites cached bytes once the keeper is paused, and prints what a reader with no lock sees meanwhile.

The file begins with the argument.
"""

import os
import sys
import threading
import time
from pathlib import Path

home = Path.home()
Path("file").write_bytes(sys.argv[1].encode().ljust(100, b"\0") + b"old" + bytes(5000))
reader, writer = os.open("file", os.O_RDONLY), os.open("file", os.O_RDWR)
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
