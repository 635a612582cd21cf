package lamplighter.runner.container;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.node.SystemCall.AT_FDCWD;
import static lamplighter.node.SystemCall.MOUNT;
import static lamplighter.node.SystemCall.MOUNT_SETATTR;
import static lamplighter.node.SystemCall.MOVE_MOUNT;
import static lamplighter.node.SystemCall.OPEN_TREE;
import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.SETNS;
import static lamplighter.node.SystemCall.UMOUNT2;
import static lamplighter.node.SystemCall.UNSHARE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import lamplighter.node.SystemCall;
import lamplighter.runner.image.Layers;
import lamplighter.runner.network.Router;
import lamplighter.runner.tools.IdRange;

/**
 * What the runtime reads: its configuration, and a root that is the image's shared layers under a writable layer. All of it is in
 * memory, and mounted in the sandbox alone. So a full disk stops no wake, an app cannot fill the disk, and no crash leaves
 * a file or a mount behind.
 *
 * <p>The image is mounted with its owners mapped to the sandbox's ids, so that apps with different ids share one copy.
 */
final class Bundle {
    /** Every machine has this folder, and keeps no program in it. */
    static final Path FOLDER = Path.of("/dev/shm");

    static final String RUNTIME_STATE = FOLDER + "/state";

    /** The sandbox sees it empty. The runtime has no use for it, yet fails if the box's own cgroup there is private. */
    private static final Path V1_FREEZER = Path.of("/sys/fs/cgroup/freezer");

    private static final int CLONE_FS = 0x200;
    private static final int CLONE_NEWNS = 0x20000;
    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int OPEN_TREE_CLONE = 1;
    private static final int MOVE_MOUNT_F_EMPTY_PATH = 4;
    private static final int MS_BIND = 0x1000;
    private static final int MNT_DETACH = 2;
    private static final int READ_ONLY = 1;
    private static final int NO_DEVICES = 4;
    private static final int NO_SETUID_OR_DEVICES = 2 | NO_DEVICES;
    private static final int MOUNT_ATTR_IDMAP = 0x100000;
    private static final int FOLDER_MODE = 0b111_101_101;
    private static final int FILE_MODE = 0b110_100_100;

    private final Process sandbox;
    private final int owner;

    @FunctionalInterface
    private interface Work {
        void run(SystemCall.Descriptor users) throws IOException;
    }

    /** Makes the part that is the same for every app. */
    Bundle(Process sandbox, IdRange ids, Path init) throws IOException {
        this.sandbox = sandbox;
        owner = ids.first();
        inside(_ -> {
            MOUNT.call("bundle", FOLDER, "tmpfs", NO_SETUID_OR_DEVICES, "mode=755,uid=" + owner + ",gid=" + owner);
            file("hosts", "127.0.0.1 localhost app\n".getBytes(UTF_8));
            file("resolv.conf", ("nameserver " + Router.NAME_SERVER + "\n").getBytes(UTF_8));
            MOUNT.call(init, file("init", new byte[0]), "", MS_BIND, "");
            if (Files.isDirectory(V1_FREEZER)) {
                MOUNT.call("none", V1_FREEZER, "tmpfs", READ_ONLY | NO_SETUID_OR_DEVICES, "mode=755");
            }
        });
    }

    /** Only before the runtime starts: after that, a path in here could lead anywhere. */
    void complete(Layers image, long layerBytes, byte[] config) throws IOException {
        try (var tree = OPEN_TREE.descriptor(AT_FDCWD, image.folder(), OPEN_TREE_CLONE | O_CLOEXEC)) {
            inside(users -> {
                Path lower = folder("image");
                try (var arena = Arena.ofConfined()) {
                    MemorySegment mapped = arena.allocateFrom(
                            JAVA_LONG, MOUNT_ATTR_IDMAP | READ_ONLY | NO_SETUID_OR_DEVICES, 0, 0, users.number());
                    MOUNT_SETATTR.call(tree.number(), "", AT_EMPTY_PATH, mapped, mapped.byteSize());
                } catch (IOException e) {
                    throw new IOException(
                            "the file system of " + image.folder() + " cannot map user ids, as ext4, XFS and Btrfs can",
                            e);
                }
                MOVE_MOUNT.call(tree.number(), "", AT_FDCWD, lower, MOVE_MOUNT_F_EMPTY_PATH);
                // Empty files take memory too.
                String size = "size=" + layerBytes + ",nr_inodes=" + layerBytes / 4096;
                MOUNT.call("layer", folder("layer"), "tmpfs", NO_SETUID_OR_DEVICES, size);
                String upper = ",upperdir=" + folder("layer/files") + ",workdir=" + folder("layer/work");
                image.at(lower).mount(folder("rootfs"), folder("links"), NO_DEVICES, upper);
                // The overlay keeps its own layers. The rest are other apps' images.
                UMOUNT2.call(lower, MNT_DETACH);
                file("config.json", config);
            });
        }
    }

    private Path folder(String name) throws IOException {
        return give(Files.createDirectory(FOLDER.resolve(name)), FOLDER_MODE);
    }

    private Path file(String name, byte[] content) throws IOException {
        return give(Files.write(FOLDER.resolve(name), content), FILE_MODE);
    }

    private Path give(Path path, int mode) throws IOException {
        Files.setAttribute(path, "unix:uid", owner);
        Files.setAttribute(path, "unix:gid", owner);
        return Files.setAttribute(path, "unix:mode", mode);
    }

    /** On a thread that enters the sandbox's mount namespace, and ends there. */
    private void inside(Work work) throws IOException {
        try (var mounts = SystemCall.open("/proc/" + sandbox.pid() + "/ns/mnt");
                var users = SystemCall.open("/proc/" + sandbox.pid() + "/ns/user")) {
            // Asked after the opening, so that its id had not passed to another process.
            if (!sandbox.toHandle().isAlive()) {
                throw new IOException("its sandbox has ended");
            }
            var task = new FutureTask<>(() -> {
                UNSHARE.call(CLONE_FS);
                SETNS.call(mounts.number(), CLONE_NEWNS);
                work.run(users);
                return true;
            });
            Thread.ofPlatform().daemon().name("mounts").start(task);
            task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }
}
