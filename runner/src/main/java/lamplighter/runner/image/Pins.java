package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import lamplighter.runner.linux.Linux;
import org.jspecify.annotations.Nullable;

/**
 * What the box's own references named when it first used them. They are on the disk, since a box outlasts its guards and its agents.
 * Each is a link so short that it fits its inode, so a full disk still takes it.
 * None is synced, since a box that starts forgets them all. Every call blocks.
 */
public final class Pins {
    private final Path folder;

    /** They lie beside the images, which an operator may delete. */
    public Pins(Path images) {
        folder = images.resolveSibling("image-pins");
    }

    /** The caller keeps a lock until it exits, so that a box which is started twice by mistake loses nothing. */
    public void forgetUnlessInUse() throws IOException {
        if (Linux.tryLock(Files.createDirectories(folder)).isPresent()) {
            MoreFiles.deleteDirectoryContents(folder);
        }
    }

    @Nullable
    String of(Images.Name name) throws IOException {
        try {
            return HexFormat.of()
                    .formatHex(Base64.getUrlDecoder()
                            .decode(Files.readSymbolicLink(fileOf(name)).toString()));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** False if the name has a pin already, which stays. */
    boolean put(Images.Name name, String digest) throws IOException {
        Files.createDirectories(folder);
        try {
            Files.createSymbolicLink(
                    fileOf(name),
                    Path.of(Base64.getUrlEncoder().encodeToString(HexFormat.of().parseHex(digest))));
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }

    private Path fileOf(Images.Name name) {
        return folder.resolve(Hashing.sha256()
                .hashString(name.owner() + " " + name.reference(), UTF_8)
                .toString());
    }
}
