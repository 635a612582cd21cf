"""Runs a command in which sync(2) does nothing. It would flush all the machine's disks, and no FUSE server."""

import ctypes
import os
import platform
import struct
import sys

SYNC = {"x86_64": 162, "aarch64": 81}[platform.machine()]
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
SUCCEED_AT_ONCE, ALLOW = 0x50000, 0x7FFF0000
PR_SET_SECCOMP, FILTER = 22, 2

steps = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, SYNC), (RETURN, 0, 0, SUCCEED_AT_ONCE), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
if ctypes.CDLL(None).prctl(PR_SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) != 0:
    sys.exit("the filter was refused")
os.execvp(sys.argv[1], sys.argv[1:])
