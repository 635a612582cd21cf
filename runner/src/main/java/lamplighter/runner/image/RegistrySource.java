package lamplighter.runner.image;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import lamplighter.runner.registry.Repository;
import lamplighter.runner.tools.Tool;

/**
 * An image in a registry. Its manifests and its config stay among the downloads for a while, so that a lookup and the fetch after it count as one pull.
 *
 * @param work the fetch's own folder
 * @param sent the digests of the layers that its own repository has sent to this fetch
 */
record RegistrySource(
        ImageRef.Registry ref,
        Repository repository,
        Downloads downloads,
        RightOfWay.Place link,
        Path work,
        Set<String> sent)
        implements Source {
    @FunctionalInterface
    private interface Request {
        void into(Path file) throws IOException;
    }

    @Override
    public Origin origin() {
        return Origin.of(ref);
    }

    @Override
    public String digest(Tool.Watch watch) throws IOException {
        Path file = work.resolve("tagged");
        repository.manifest(ref.tag(), file, watch);
        return remember(file);
    }

    @Override
    public Path manifest(String digest, Tool.Watch watch) throws IOException {
        return document(digest, file -> repository.manifest("sha256:" + digest, file, watch));
    }

    @Override
    public Path config(Manifest.Part config, Tool.Watch watch) throws IOException {
        return document(config.digest(), file -> repository.blob(config.digest(), config.size(), file, watch));
    }

    @Override
    public Path layer(Manifest.Part layer, Tool.Watch watch) throws IOException {
        Path file = fileOf(layer);
        // Another repository of the server may have left the whole file, and then no request for the rest would be
        // made.
        if (Files.exists(file)
                && file.toFile().length() >= layer.size()
                && !sent.contains(layer.digest())
                && !saysItHas(layer, watch)) {
            forget(layer);
        }
        link.run(file, watch, both -> repository.blob(layer.digest(), layer.size(), file, both));
        sent.add(layer.digest());
        return file;
    }

    @Override
    public boolean saysItHas(Manifest.Part layer, Tool.Watch watch) throws IOException {
        return repository.has(layer.digest(), watch);
    }

    @Override
    public void forget(Manifest.Part layer) throws IOException {
        sent.remove(layer.digest());
        Files.deleteIfExists(fileOf(layer));
    }

    private Path fileOf(Manifest.Part layer) throws IOException {
        return downloads.fileOf(origin().server(), layer.digest());
    }

    @Override
    public void checkPolicy(String pinned, Manifest manifest, Tool.Watch watch) throws IOException {
        repository.checkPolicy(
                ref.version(),
                pinned,
                manifest.digest(),
                manifest.layers().stream().map(Manifest.Part::digest).toList(),
                watch);
    }

    /** The fetch has a link of its own, since an idle download may be removed at any time. */
    private Path document(String digest, Request request) throws IOException {
        Path file = work.resolve(digest);
        Files.deleteIfExists(file);
        try {
            Files.createLink(file, documentsFile(digest));
        } catch (NoSuchFileException _) {
            request.into(file);
            remember(file);
        }
        return file;
    }

    /** Returns its digest. */
    private String remember(Path document) throws IOException {
        String digest = MoreFiles.asByteSource(document).hash(Hashing.sha256()).toString();
        try {
            Files.createLink(documentsFile(digest), document);
        } catch (FileAlreadyExistsException _) {
            // It has the same content.
        }
        return digest;
    }

    /** By repository, which is what a registry grants or refuses, and apart from the layers, whose files may be incomplete. */
    private Path documentsFile(String digest) throws IOException {
        return downloads.fileOf("document of " + ref.name(), digest);
    }
}
