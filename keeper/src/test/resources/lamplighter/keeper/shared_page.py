"""One process writes the start of a page by calls, while another stores into its end through a mapping. Neither may lose a write."""

import mmap
import os
import struct

ROUNDS = 3000
MAPPED_AT = 2000

file = os.open("page", os.O_RDWR | os.O_CREAT)
os.write(file, bytes(4096))
done = mmap.mmap(-1, 1)
if os.fork() == 0:
    page, stored = mmap.mmap(file, 4096), 0
    while not done[0]:
        assert struct.unpack_from("q", page, MAPPED_AT) == (stored,), "a store was lost"
        stored += 1
        struct.pack_into("q", page, MAPPED_AT, stored)
else:
    try:
        for number in range(ROUNDS):
            written = struct.pack("q", number)
            os.pwrite(file, written, 8 * (number % 3))
            assert os.pread(file, 8, 8 * (number % 3)) == written, "a write was lost"
    finally:
        done[0] = 1
    assert os.wait()[1] == 0
