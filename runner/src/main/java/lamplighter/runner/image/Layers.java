package lamplighter.runner.image;

import static lamplighter.node.SystemCall.CHDIR;
import static lamplighter.node.SystemCall.MOUNT;
import static lamplighter.node.SystemCall.UMOUNT2;
import static lamplighter.node.SystemCall.UNSHARE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * The folders whose overlay is an image's files. Every call blocks.
 *
 * @param folder one mount that holds them all
 * @param topFirst relative to that folder, and none twice
 */
public record Layers(Path folder, List<Path> topFirst) {
    /** overlayfs takes 500, of which one is the image's own folder and one is empty. */
    static final int MOST = 498;

    /** Every machine has this folder, and neither the box nor its tools use it. */
    private static final Path SCRATCH = Path.of("/dev/pts");

    private static final int CLONE_FS = 0x200;
    private static final int CLONE_NEWNS = 0x20000;
    private static final int MS_REC_SLAVE = 0x4000 | 0x80000;
    private static final int NO_SETUID_DEVICES_OR_PROGRAMS = 2 | 4 | 8;
    private static final int MNT_DETACH = 2;

    /** Unless it is volatile, unmounting it syncs the whole disk. The others keep the new layer free of references to those below. */
    private static final String FOR_A_CHANGE =
            ",upperdir=upper,workdir=work,volatile,index=off,metacopy=off,redirect_dir=off";

    /** Runs on a thread in a mount namespace of its own. Only that thread, and the programs that it starts, see the root. */
    @FunctionalInterface
    interface Use<T> {
        T of(Path root) throws IOException;
    }

    /** The same layers, where their folder has been mounted. */
    public Layers at(Path mounted) {
        return new Layers(mounted, topFirst);
    }

    /**
     * Only on a thread with a working folder of its own, since this changes it. All of a mount's options must fit one page, so each layer goes by a number.
     *
     * @param links an empty folder
     * @param options each with a comma before it
     */
    public void mount(Path target, Path links, int flags, String options) throws IOException {
        var names = new StringJoiner(":", "lowerdir=", options);
        for (int i = 0; i < topFirst.size(); i++) {
            Files.createSymbolicLink(links.resolve(Integer.toString(i)), folder.resolve(topFirst.get(i)));
            names.add(Integer.toString(i));
        }
        // overlayfs needs a lower folder, even where there is no layer.
        names.add(Files.createDirectory(links.resolve("empty")).getFileName().toString());
        CHDIR.call(links);
        MOUNT.call("overlay", target, "overlay", flags, names.toString());
    }

    /**
     * What is changed in the root becomes a layer above these.
     *
     * @param upper takes that layer
     * @param work an empty folder on the same disk
     */
    <T> T change(Path upper, Path work, Use<T> use) throws IOException {
        return mounted(List.of(upper, work), use);
    }

    /** It writes nothing to the disk. */
    <T> T read(Use<T> use) throws IOException {
        return mounted(List.of(), use);
    }

    /** @param writable the upper and the working folder, or none */
    private <T> T mounted(List<Path> writable, Use<T> use) throws IOException {
        var task = new FutureTask<>(() -> {
            UNSHARE.call(CLONE_FS | CLONE_NEWNS);
            MOUNT.call("", "/", "", MS_REC_SLAVE, "");
            MOUNT.call("layers", SCRATCH, "tmpfs", NO_SETUID_DEVICES_OR_PROGRAMS, "mode=700");
            try {
                Path root = Files.createDirectory(SCRATCH.resolve("root"));
                if (!writable.isEmpty()) {
                    Files.createSymbolicLink(SCRATCH.resolve("upper"), writable.getFirst());
                    Files.createSymbolicLink(SCRATCH.resolve("work"), writable.getLast());
                }
                mount(root, SCRATCH, NO_SETUID_DEVICES_OR_PROGRAMS, writable.isEmpty() ? "" : FOR_A_CHANGE);
                return use.of(root);
            } finally {
                // The namespace may last, since the JDK's threads that wait for programs may have begun in it.
                UMOUNT2.call(SCRATCH, MNT_DETACH);
            }
        });
        Thread.ofPlatform().daemon().name("layers").start(task);
        try {
            return task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }
}
