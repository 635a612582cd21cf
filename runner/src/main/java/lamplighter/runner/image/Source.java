package lamplighter.runner.image;

import java.io.IOException;
import java.nio.file.Path;
import lamplighter.runner.tools.Tool;

/** Where one fetch gets an image's parts. The caller checks their digests. Every call blocks. */
interface Source {
    /** Sources of one {@linkplain Origin#server server} can stand in for each other. */
    Origin origin();

    /** Of the manifest or the index that its tag names now. */
    String digest(Tool.Watch watch) throws IOException;

    Path manifest(String digest, Tool.Watch watch) throws IOException;

    Path config(Manifest.Part config, Tool.Watch watch) throws IOException;

    /** Only in that layer's turn. */
    Path layer(Manifest.Part layer, Tool.Watch watch) throws IOException;

    /** Whether it says that it has the layer. That counts only from a server which has sent the layer before. */
    default boolean saysItHas(Manifest.Part layer, Tool.Watch watch) throws IOException {
        return false;
    }

    /** The layer's file is of no more use: it is unpacked, or wrong. */
    default void forget(Manifest.Part layer) throws IOException {}

    /** Fails if the machine may not run the image by this reference, which is pinned to that digest. */
    default void checkPolicy(String pinned, Manifest manifest, Tool.Watch watch) throws IOException {}
}
