package lamplighter.runner.container;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static lamplighter.node.SystemCall.O_CLOEXEC;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.keeper.ToKeeper;
import lamplighter.keeper.fuse.Ids;
import lamplighter.node.Descriptors;
import lamplighter.node.SystemCall;
import lamplighter.runner.image.FolderPlaces;
import lamplighter.runner.image.Image;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.VolumeMount;
import lamplighter.runner.tools.IdRange;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import org.jspecify.annotations.Nullable;

/**
 * Where in a sandbox a volume is to be mounted, and what its image has in the volume's folders. The keeper is given descriptors that the
 * guard holds open. The sandbox's process id could pass to another customer's sandbox before the keeper used it.
 */
final class MountPlace {
    /** In the sandbox. The container sees only the folders beneath it. */
    static final Path FOLDER = Bundle.FOLDER.resolve("volume");

    private static final int O_PATH = 0x20_0000;

    private static final int RESOLVE_NO_MAGICLINKS = 2;
    private static final int RESOLVE_IN_ROOT = 0x10;

    private final List<Integer> descriptors = new ArrayList<>();
    private final Process sandbox;
    private final IdRange ids;
    private boolean isHandedOver;
    private boolean isReleased;

    MountPlace(Process sandbox, IdRange ids) {
        this.sandbox = sandbox;
        this.ids = ids;
    }

    /** Only once the image is mounted, and before the runtime starts. It may wait for a disk. */
    ToKeeper.Mount open(VolumeMount volume, Image.User user, Members members) throws IOException {
        String process = "/proc/" + sandbox.pid();
        String mounts = hold(SystemCall.open(process + "/ns/mnt"));
        String network = hold(SystemCall.open(process + "/ns/net"));
        try (var bundle = SystemCall.open(process + "/root" + Bundle.FOLDER);
                var root = SystemCall.open(pathOf(bundle) + "/rootfs")) {
            // Asked after the openings, so that its id had not passed to another process.
            if (!sandbox.toHandle().isAlive()) {
                throw new IOException("its sandbox has ended");
            }
            if (volume.toCheck() != null) {
                Optional<String> objection = new FolderPlaces(Path.of(pathOf(bundle), "rootfs"))
                        .objectionTo(volume.folders(), volume.toCheck());
                if (objection.isPresent()) {
                    throw new IOException(objection.get());
                }
            }
            Files.createDirectory(Path.of(pathOf(bundle)).resolve(FOLDER.getFileName()));
            var folders = new ArrayList<ToKeeper.Folder>();
            for (String folder : volume.folders()) {
                folders.add(new ToKeeper.Folder(folder, inImage(root, folder)));
            }
            return new ToKeeper.Mount(
                    volume.handle(),
                    mounts,
                    network,
                    FOLDER.toString(),
                    new Ids(ids.first(), IdRange.SIZE),
                    folders,
                    new Owner((int) user.uid(), (int) user.gid()),
                    Quota.of(volume.quotaBytes()),
                    volume.lazy(),
                    volume.checkpoint(),
                    members instanceof Members.OfCgroup own ? own.folder() + "/" + Members.OfCgroup.MAIN : null);
        }
    }

    /** The order goes to the keeper. Run the result once that has answered. */
    Runnable handOver() {
        isHandedOver = true;
        return this::release;
    }

    /** The run is gone, perhaps before its order was made. */
    void abandon() {
        if (!isHandedOver) {
            release();
        }
    }

    private synchronized void release() {
        isReleased = true;
        descriptors.forEach(Descriptors::close);
    }

    /** The image's links are followed as its container would, and so never lead out of it. Null if it has no such folder. */
    private @Nullable String inImage(SystemCall.Descriptor root, String folder) throws IOException {
        try (var arena = Arena.ofConfined()) {
            var how = arena.allocateFrom(JAVA_LONG, O_PATH | O_CLOEXEC, 0, RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS);
            return hold(SystemCall.OPENAT2.descriptor(root.number(), folder + "/", how, how.byteSize())) + "/.";
        } catch (SystemCall.Failure failure) {
            if (failure.isAbsent()) {
                return null;
            }
            throw new IOException("its image cannot have a volume at " + folder + ": " + failure.getMessage(), failure);
        }
    }

    private synchronized String hold(SystemCall.Descriptor descriptor) throws IOException {
        if (isReleased) {
            descriptor.close();
            throw new IOException("the run has ended");
        }
        descriptors.add(descriptor.number());
        return pathOf(descriptor);
    }

    private static String pathOf(SystemCall.Descriptor descriptor) {
        return "/proc/" + ProcessHandle.current().pid() + "/fd/" + descriptor.number();
    }
}
