"""Makes seeded random calls on a local folder and on a volume, and fails as soon as the two differ.

run SEED CALLS LOCAL VOLUME        compares each call's result, and now and then the whole trees
states SEED CALLS LOCAL VOLUME     also prints the tree's digest after each call, none of which the kernel splits
digest FOLDER...                   prints each folder's digest
"""

import ctypes
import errno
import hashlib
import mmap
import os
import random
import stat
import sys
from collections.abc import Callable

LIBC = ctypes.CDLL(None, use_errno=True)
PAGE = 4096
NAMES = [b"a", b"b", b"c", b"d", b"caf\xc3\xa9", b"\xff\n *", b"n" * 255]


def checked(result: int) -> None:
    """Raises the error of a call to the C library."""
    if result != 0:
        raise OSError(ctypes.get_errno(), "")


def describe(path: bytes) -> tuple[object, ...]:
    """All that should be the same on any file system."""
    found = os.lstat(path)
    facts: tuple[object, ...] = (found.st_mode, found.st_uid, found.st_gid)
    if stat.S_ISDIR(found.st_mode):
        return facts
    # Only a time that was set is from before 2001.
    facts += (found.st_nlink, found.st_size, found.st_mtime_ns if found.st_mtime < 1e9 else None)
    if stat.S_ISLNK(found.st_mode):
        return (*facts, os.readlink(path))
    if stat.S_ISREG(found.st_mode):
        with open(path, "rb") as file:
            return (*facts, hashlib.sha1(file.read()).hexdigest())
    return facts


def tree(root: bytes) -> dict[bytes, tuple[object, ...]]:
    """Describes everything beneath the root."""
    return {
        os.path.join(folder, name)[len(root) + 1 :]: describe(os.path.join(folder, name))
        for folder, folders, files in os.walk(root)
        for name in folders + files
    }


def digest(root: bytes) -> str:
    """Of the whole tree."""
    return hashlib.sha1(repr(sorted(tree(root).items())).encode()).hexdigest()


class Side:
    """One of the two folders, and the files that are open in it."""

    def __init__(self, root: bytes) -> None:
        """Begins with no open file."""
        self.root = root
        self.files: dict[int, int] = {}

    def at(self, path: bytes) -> bytes:
        """The full path."""
        return os.path.join(self.root, path)

    def open(self, slot: int, path: bytes, flags: int) -> None:
        """In place of the file that the slot had."""
        opened = os.open(self.at(path), flags | os.O_RDWR | os.O_NOFOLLOW, 0o640)
        if not stat.S_ISREG(os.fstat(opened).st_mode):
            os.close(opened)
            return
        if slot in self.files:
            os.close(self.files[slot])
        self.files[slot] = opened

    def file(self, slot: int) -> int:
        """One that is not open, if the slot is empty."""
        return self.files.get(slot, 9999)

    def store(self, slot: int, offset: int, data: bytes) -> None:
        """Writes through a mapping."""
        size = os.fstat(self.file(slot)).st_size
        if size > 0:
            with mmap.mmap(self.file(slot), size) as mapped:
                start = offset % size
                mapped[start : start + len(data)] = data[: size - start]
                mapped.flush()


def choose(rng: random.Random, local: bytes, unsplit: bool) -> tuple[str, Callable[[Side], object]]:
    """The next call, and a description of it."""

    def path() -> bytes:
        chosen = b""
        while True:
            chosen = os.path.join(chosen, rng.choice(NAMES))
            full = os.path.join(local, chosen)
            if os.path.islink(full) or rng.random() > (0.7 if os.path.isdir(full) else 0.02) or len(chosen) > 600:
                return chosen

    one, two, slot = path(), path(), rng.randrange(6)
    offset = rng.randrange(rng.choice([100, 20_000, 300_000] + ([] if unsplit else [3_000_000])))
    length = 1 + rng.randrange(rng.choice([100, 9000, 100_000] + ([] if unsplit else [700_000])))
    if unsplit and length > PAGE:
        offset, length = offset // PAGE * PAGE, length // PAGE * PAGE
    elif unsplit:
        length = min(length, PAGE - offset % PAGE)
    data, number, mode = rng.randbytes(length), rng.randrange(65536), rng.choice([0, 1, 3, 16, 17])
    flags = rng.choice([os.O_CREAT] * 4 + [os.O_CREAT | os.O_EXCL, os.O_TRUNC, 0])
    sizes = ctypes.c_long(offset), ctypes.c_long(length)
    calls: list[tuple[int, str, Callable[[Side], object]]] = [
        (12, "open", lambda s: s.open(slot, one, flags)),
        (1, "tmpfile", lambda s: s.open(slot, b".", os.O_TMPFILE)),
        (1, "linkat", lambda s: checked(LIBC.linkat(-100, b"/proc/self/fd/%d" % s.file(slot), -100, s.at(one), 0x400))),
        (30, "write", lambda s: os.pwrite(s.file(slot), data, offset)),
        (10, "read", lambda s: os.pread(s.file(slot), length, offset)),
        (0 if unsplit else 3, "mmap", lambda s: s.store(slot, offset, data)),
        (2, "evict", lambda s: os.posix_fadvise(s.file(slot), 0, 0, os.POSIX_FADV_DONTNEED)),
        (4, "truncate", lambda s: os.ftruncate(s.file(slot), offset)),
        (4, "fallocate", lambda s: checked(LIBC.fallocate(s.file(slot), mode, *sizes))),
        (2, "fstat", lambda s: (os.fstat(s.file(slot)).st_size, os.fstat(s.file(slot)).st_nlink)),
        (4, "mkdir", lambda s: os.mkdir(s.at(one), number & 0o777)),
        (3, "rmdir", lambda s: os.rmdir(s.at(one))),
        (6, "unlink", lambda s: os.unlink(s.at(one))),
        (8, "rename", lambda s: checked(LIBC.renameat2(-100, s.at(one), -100, s.at(two), max(0, number % 5 - 2)))),
        (3, "link", lambda s: os.link(s.at(one), s.at(two), follow_symlinks=False)),
        (1, "symlink", lambda s: os.symlink(b"nowhere/" + two, s.at(one))),
        (1, "mknod", lambda s: os.mknod(s.at(one), 0o600 | (stat.S_IFIFO if number % 2 else stat.S_IFSOCK))),
        (2, "chmod", lambda s: os.chmod(s.at(one), number & (0o3777 if os.path.isdir(s.at(one)) else 0o777))),
        (2, "chown", lambda s: os.lchown(s.at(one), number, number // 2)),
        (2, "utime", lambda s: os.utime(s.at(one), ns=(1, (number - 9999) * 10**12 + 7), follow_symlinks=False)),
        (2, "list", lambda s: sorted(os.listdir(s.at(one)))),
        (1, "long name", lambda s: os.mkdir(s.at(b"x" * 256))),
    ]
    _, name, call = rng.choices(calls, [weight for weight, _, _ in calls])[0]
    return f"{name} {one!r} {two!r} slot={slot} offset={offset} length={length} mode={mode} flags={flags}", call


def outcome(call: Callable[[Side], object], side: Side) -> object:
    """Its result, or its error's name."""
    try:
        return call(side)
    except OSError as error:
        return errno.errorcode[error.errno or 0]


def compare(local: bytes, volume: bytes, when: str) -> None:
    """Exits if the trees differ."""
    expected, found = tree(local), tree(volume)
    for path in expected.keys() | found.keys():
        if expected.get(path) != found.get(path):
            sys.exit(f"{when}: {path!r} is {found.get(path)}, not {expected.get(path)}")


def run(seed: int, count: int, local: bytes, volume: bytes, states: bool) -> None:
    """Compares the trees before the first call too, since the volume may have been opened again."""
    rng = random.Random(seed)
    reference, tested = Side(local), Side(volume)
    for number in range(count):
        if number % 500 == 0:
            compare(local, volume, f"seed {seed}, before call {number}")
        text, call = choose(rng, local, states)
        expected = outcome(call, reference)
        # The local file system may lack a kind of fallocate.
        if expected != "ENOTSUP" and (found := outcome(call, tested)) != expected:
            sys.exit(f"seed {seed}, call {number}: {text} gave {found!r:.200}, not {expected!r:.200}")
        if states:
            print(digest(local))
    compare(local, volume, f"seed {seed}, at the end")


if __name__ == "__main__":
    command, *rest = sys.argv[1:]
    if command == "digest":
        print("\n".join(digest(os.fsencode(folder)) for folder in rest))
    else:
        run(int(rest[0]), int(rest[1]), os.fsencode(rest[2]), os.fsencode(rest[3]), command == "states")
