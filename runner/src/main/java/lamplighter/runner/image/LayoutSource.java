package lamplighter.runner.image;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lamplighter.runner.tools.Tool;

/** An OCI layout, whose files are read where they are. */
record LayoutSource(ImageRef.Layout layout) implements Source {
    @Override
    public Origin origin() {
        return Origin.of(layout);
    }

    @Override
    public String digest(Tool.Watch watch) throws IOException {
        return Layouts.digestOf(layout);
    }

    @Override
    public Path manifest(String digest, Tool.Watch watch) throws IOException {
        return fileOf(digest);
    }

    @Override
    public Path config(Manifest.Part config, Tool.Watch watch) throws IOException {
        return fileOf(config.digest());
    }

    @Override
    public Path layer(Manifest.Part layer, Tool.Watch watch) throws IOException {
        return fileOf(layer.digest());
    }

    private Path fileOf(String digest) throws IOException {
        Path file = layout.folder().resolve("blobs/sha256").resolve(digest);
        if (!Files.isRegularFile(file)) {
            throw new IOException("there is no file " + file);
        }
        return file;
    }
}
