package lamplighter.cli.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.node.DurableFiles;
import lamplighter.operator.backup.Archive;

/** A backup's files in a folder. They hold the apps' state, so only their owner may read them. */
final class FolderArchive implements Archive {

    private final Path folder;

    private FolderArchive(Path folder) {
        this.folder = folder;
    }

    static FolderArchive open(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new IllegalStateException(folder + " is not a folder; name one that 'lamplighter backup' wrote");
        }
        return new FolderArchive(folder);
    }

    /** It never writes over an earlier backup. */
    static FolderArchive create(Path folder) {
        boolean existed = Files.exists(folder);
        try (Stream<Path> files = Files.list(Files.createDirectories(folder, DurableFiles.PRIVATE_FOLDER))) {
            if (files.findAny().isPresent()) {
                throw new IllegalStateException(folder + " is not empty; give each backup a folder of its own");
            }
            if (existed) {
                Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
            }
            return new FolderArchive(folder);
        } catch (IOException e) {
            throw failure("make a private folder of", folder, e);
        }
    }

    @Override
    public void write(String name, byte[] content) {
        Path file = folder.resolve(name);
        try {
            Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()), DurableFiles.PRIVATE_FOLDER);
            Files.write(file, content, StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw failure("write", file, e);
        }
    }

    @Override
    public Optional<byte[]> read(String name) {
        try {
            return Optional.of(Files.readAllBytes(folder.resolve(name)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw failure("read", folder.resolve(name), e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            Files.delete(folder.resolve(name));
        } catch (IOException e) {
            throw failure("delete", folder.resolve(name), e);
        }
    }

    /** Returns once a power cut would lose nothing of it. */
    void sync() {
        try (Stream<Path> files = Files.walk(folder.toRealPath())) {
            for (Path file :
                    Stream.concat(files, Stream.of(folder.resolve(".."))).toList()) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(true);
                }
            }
        } catch (IOException e) {
            throw failure("save", folder, e);
        }
    }

    private static IllegalStateException failure(String verb, Path path, IOException cause) {
        return new IllegalStateException("cannot %s %s: %s".formatted(verb, path, cause), cause);
    }
}
