package lamplighter.transport.http;

import io.netty.channel.embedded.EmbeddedChannel;

/** Until it is closed, another app's upload has all of this process's room. */
public final class FullUploadRoom implements AutoCloseable {
    private final UploadRoom.Claim claim = UploadRoom.OF_PROCESS.new Claim(new EmbeddedChannel(), "hog");

    public FullUploadRoom() {
        claim.update(0, 0); // Once granted, it may grow.
        claim.update(1L << 50, 0);
    }

    @Override
    public void close() {
        claim.release();
    }
}
