"""One process writes the start of a page by calls, while another stores into its end through a mapping.

Neither may lose a write. Each call begins long before that page, so the mapping has time to read the page again
before the call's last part arrives.
"""

import mmap
import os
import struct

ROUNDS = 100
PAGE_AT = 1 << 19
MAPPED_AT = 2000

file = os.open("page", os.O_RDWR | os.O_CREAT)
os.write(file, bytes(PAGE_AT + 4096))
stores, done = mmap.mmap(-1, 1), mmap.mmap(-1, 1)
if os.fork() == 0:
    page, stored = mmap.mmap(file, 4096, offset=PAGE_AT), 0
    while not done[0]:
        assert struct.unpack_from("q", page, MAPPED_AT) == (stored,), "a store was lost"
        stored += 1
        struct.pack_into("q", page, MAPPED_AT, stored)
        stores[0] = 1
else:
    try:
        while not stores[0]:
            os.sched_yield()
        for number in range(ROUNDS):
            written = struct.pack("q", number)
            os.pwrite(file, bytes(PAGE_AT) + written, 0)
            assert os.pread(file, 8, PAGE_AT) == written, "a write was lost"
    finally:
        done[0] = 1
    assert os.wait()[1] == 0
