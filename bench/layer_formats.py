"""Compares ways to keep a layer on a box: as a folder, or as an EROFS file that is built there.

unshare --mount --net python3 -m bench.layer_formats LAYOUT WORK MKFS_EROFS TAG:PORT:PATH...

Needs root, and mkfs.erofs 1.7 or later. Each image has one layer. It is prepared, mounted under an overlay with its owners
mapped, and its program is run there to its first answer. Prints the median of each figure.
"""

import ctypes
import json
import os
import resource
import signal
import socket
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

ROUNDS = 3
FIRST_ID = 0x4000_0000
LIBC = ctypes.CDLL(None, use_errno=True)
CHECK = 'openssl dgst -sha256 "$BLOB" >/dev/null; '
WAYS = {
    "umoci": 'umoci --log=error raw unpack --image "$IMAGE" layer',
    "tar": CHECK + "mkdir layer; tar -xpf \"$BLOB\" -I 'zstd -cf' --numeric-owner --xattrs -C layer;"
    " find layer -uid +65535 , -name '.wh.*'; du -s layer >/dev/null",
    "erofs": CHECK + 'zstd -dcf <"$BLOB" | "$MKFS" --quiet --tar=f --aufs -Enoinline_data layer',
    "erofs-lz4": CHECK + 'zstd -dcf <"$BLOB" | "$MKFS" --quiet --tar=f --aufs -zlz4 --workers=1 layer',
}


def checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def sh(script: str) -> str:
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def timed(script: str) -> tuple[float, float]:
    """Seconds, and seconds of CPU."""
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    sh(script)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.perf_counter() - began, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def own_files() -> list[Path]:
    layer = Path("layer")
    return [layer] if layer.is_file() else [f for f in layer.rglob("*") if not f.is_symlink() and f.is_file()]


def forget_pages() -> None:
    for file in own_files():
        descriptor = os.open(file, os.O_RDONLY)
        os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(descriptor)


def mount(users: int) -> None:
    """Makes root, as a box does for a container."""
    source = b"layer"
    if Path("layer").is_file():
        checked(LIBC.mount(b"layer", b"erofs", b"erofs", 1, None))
        source = b"erofs"
    tree = checked(LIBC.syscall(428, -100, source, 1))
    checked(LIBC.syscall(442, tree, b"", 0x1000, (ctypes.c_uint64 * 4)(0x100001, 0, 0, users), 32))
    checked(LIBC.syscall(429, tree, b"", -100, b"lower", 4))
    os.close(tree)
    checked(LIBC.mount(b"none", b"memory", b"tmpfs", 0, None))
    for name in ("memory/upper", "memory/work"):
        os.mkdir(name)
        os.chown(name, FIRST_ID, FIRST_ID)
    checked(LIBC.mount(b"none", b"root", b"overlay", 0, b"lowerdir=lower,upperdir=memory/upper,workdir=memory/work"))


def first_answer(config: dict[str, list[str]], port: int, path: str) -> float:
    sh("mkdir -p root/dev root/proc; mount --rbind /dev root/dev; mount -t proc proc root/proc")
    began = time.perf_counter()
    app = subprocess.Popen(
        ["/usr/sbin/chroot", "root", *config["Cmd"]],
        env={"HOME": "/data", **dict(each.split("=", 1) for each in config["Env"])},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        while app.poll() is None:
            try:
                with socket.create_connection(("127.0.0.1", port)) as connection:
                    connection.sendall(f"GET {path} HTTP/1.0\r\nHost: app\r\n\r\n".encode())
                    if b" 200" in connection.recv(16):
                        return time.perf_counter() - began
            except ConnectionError:
                pass
            time.sleep(0.005)
        raise SystemExit("the app exited")
    finally:
        os.killpg(app.pid, signal.SIGKILL)
        app.wait()


def main() -> None:
    layout, work, os.environ["MKFS"] = sys.argv[1:4]
    os.chdir(work)
    sh("ip link set lo up; mkdir -p erofs lower memory root")
    holder = subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; read _"], stdin=-1, stdout=-1)
    assert holder.stdout and holder.stdout.read(1)
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{holder.pid}/{name}").write_text(f"0 {FIRST_ID} 65536")
    users = os.open(f"/proc/{holder.pid}/ns/user", os.O_RDONLY)
    for tag, port, path in (each.split(":") for each in sys.argv[4:]):
        manifest = json.loads(sh(f"skopeo inspect --raw oci:{layout}:{tag}"))
        config = json.loads(sh(f"skopeo inspect --config oci:{layout}:{tag}"))["config"]
        os.environ.update(IMAGE=f"{layout}:{tag}", BLOB=f"{layout}/blobs/sha256/{manifest['layers'][0]['digest'][7:]}")
        figures: dict[str, dict[str, list[float]]] = {way: defaultdict(list) for way in WAYS}
        for _ in range(ROUNDS):
            for way, script in WAYS.items():
                own = figures[way]
                wall, cpu = timed(script)
                own["prepare"].append(wall)
                own["cpu"].append(cpu)
                own["MiB"].append(int(sh("du -sm layer").split()[0]))
                own["inodes"].append(int(sh("du -s --inodes layer").split()[0]))
                for start in ("first", "again", "from-disk"):
                    if start == "from-disk":
                        forget_pages()
                    began = time.perf_counter()
                    mount(users)
                    own["mount-ms"].append(1000 * (time.perf_counter() - began))
                    assert os.stat("root/etc/passwd").st_uid == FIRST_ID
                    own[start].append(first_answer(config, int(port), path))
                    sh("umount -l root memory lower; ! mountpoint -q erofs || umount -l erofs")
                own["evict-cpu"].append(timed("rm -rf layer")[1])
        for way, own in figures.items():
            print(tag, way, *(f"{name}={statistics.median(each):.5g}" for name, each in own.items()), flush=True)
        print("load", os.getloadavg()[0], flush=True)


if __name__ == "__main__":
    main()
