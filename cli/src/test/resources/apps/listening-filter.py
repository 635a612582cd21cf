"""Executes its arguments beneath a seccomp listener that allows everything. Linux then refuses a second."""

import ctypes
import os
import platform
import struct
import sys

SECCOMP = 277 if platform.machine() == "aarch64" else 317
SET_MODE_FILTER, NEW_LISTENER, RETURN, ALLOW = 1, 8, 6, 0x7FFF0000

step = ctypes.create_string_buffer(struct.pack("HBBI", RETURN, 0, 0, ALLOW))
program = struct.pack("HP", 1, ctypes.addressof(step))
listener = ctypes.CDLL(None).syscall(SECCOMP, SET_MODE_FILTER, NEW_LISTENER, program)
if listener >= 0:  # Otherwise there is one already.
    os.set_inheritable(listener, True)
os.execvp(sys.argv[1], sys.argv[1:])
