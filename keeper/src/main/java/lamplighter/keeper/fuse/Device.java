package lamplighter.keeper.fuse;

import static lamplighter.node.SystemCall.AT_FDCWD;
import static lamplighter.node.SystemCall.O_CLOEXEC;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import lamplighter.keeper.loop.Buffer;
import lamplighter.node.Descriptors;
import lamplighter.node.SystemCall;

/**
 * One FUSE mount.
 *
 * @param requests the descriptor on which its requests come
 * @param root a descriptor of its root. It keeps the mount alive when the namespace has gone.
 */
record Device(int requests, int root) {
    private static final int O_RDWR = 2;
    private static final int O_NONBLOCK = 04000;
    private static final int O_PATH = 0x20_0000;
    private static final int CLONE_FS = 0x200;
    private static final int CLONE_NEWNS = 0x20000;
    private static final int NO_SETUID_DEVICES_OR_ATIME = 2 | 4 | 1024;

    static Device mount(Path namespace, Path folder) throws IOException {
        int device = (int) SystemCall.OPENAT.call(AT_FDCWD, "/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC);
        String options = "fd=" + device
                + ",rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions,max_read=" + Buffer.MOST_DATA;
        // On a thread that ends inside, so that the keeper never keeps the namespace alive.
        var task = new FutureTask<>(() -> {
            try (var inside = SystemCall.open(namespace.toString())) {
                SystemCall.UNSHARE.call(CLONE_FS);
                SystemCall.SETNS.call(inside.number(), CLONE_NEWNS);
            }
            SystemCall.MOUNT.call("volume", folder, "fuse", NO_SETUID_DEVICES_OR_ATIME, options);
            return (int) SystemCall.OPENAT.call(AT_FDCWD, folder, O_PATH | O_CLOEXEC);
        });
        Thread.ofPlatform().daemon().name("mount").start(task);
        try {
            return new Device(device, task.get());
        } catch (ExecutionException | InterruptedException e) {
            Descriptors.close(device);
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        }
    }

    /** Fails every call on the mount, now and later. */
    void close() {
        Descriptors.close(requests);
        // Whoever lets go of a mount last waits while the kernel frees all its cached pages.
        Thread.ofPlatform().daemon().name("unmount").start(() -> Descriptors.close(root));
    }
}
