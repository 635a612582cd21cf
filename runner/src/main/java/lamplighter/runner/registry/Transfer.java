package lamplighter.runner.registry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import lamplighter.runner.tools.Tool;

/**
 * One file on its way, over any number of requests. It fails once it has not grown for a while. Time is counted in looks, as a
 * {@link Tool}'s is.
 */
final class Transfer {
    private static final int MOST_DOCUMENT_BYTES = 4 << 20;

    /** A connection that falls silent in the midst of a body may be dead for good, as after a change of a NAT. */
    static final Duration STALL = Duration.ofSeconds(10);

    /** The request is to be made again, for the rest. */
    static final class Stalled extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** So long is a small file awaited, before the other endpoints get their first try. A cache may fetch a whole blob before it sends a byte. */
    static final Duration FIRST_TRY = Duration.ofSeconds(5);

    /** Its endpoint may be asked again once the others have failed. */
    static final class Slow extends IOException {
        private static final long serialVersionUID = 1;
    }

    final Path file;
    final boolean resumes;
    final boolean wantsBody;
    private final long mostBytes;
    private final Duration patience;

    /** The most that the file has had. A registry that cannot resume gains no patience by sending its start again. */
    private long reached;

    /** Whether an endpoint has yet to be asked, beside the one whose turn it is. */
    boolean hasOthersToAsk;

    private boolean hasGrown;
    private Duration idle = Duration.ZERO;

    private Transfer(Path file, boolean resumes, boolean wantsBody, long mostBytes, Duration patience) {
        this.file = file;
        this.resumes = resumes;
        this.wantsBody = wantsBody;
        this.mostBytes = mostBytes;
        this.patience = patience;
        reached = resumes ? file.toFile().length() : 0;
    }

    static Transfer ofDocument(Path file, Duration patience) {
        return new Transfer(file, false, true, MOST_DOCUMENT_BYTES, patience);
    }

    static Transfer ofHead(Path file, Duration patience) {
        return new Transfer(file, false, false, MOST_DOCUMENT_BYTES, patience);
    }

    static Transfer ofBlob(Path file, long size, Duration patience) {
        return new Transfer(file, true, true, size, patience);
    }

    /** For one request. */
    Tool.Watch watch(Tool.Watch outer) {
        long atStart = file.toFile().length();
        return new Tool.Watch() {
            private long bytes = atStart;
            private Duration silence = Duration.ZERO;

            @Override
            public void check() throws IOException {
                outer.check();
                long now = file.toFile().length();
                silence = now == bytes ? silence.plus(Tool.LOOK_GAP) : Duration.ZERO;
                bytes = now;
                if (!measure() && now != atStart && silence.compareTo(STALL) > 0) {
                    throw new Stalled();
                }
                if (hasOthersToAsk && !resumes && silence.compareTo(FIRST_TRY) > 0) {
                    throw new Slow();
                }
                // Bytes that come for the second time cost no patience until their request has failed.
                if (silence.compareTo(patienceLeft()) > 0) {
                    throw Unresponsive.silentFor(patience);
                }
            }
        };
    }

    /** Whether it has grown since the last call. */
    boolean measure() throws IOException {
        long now = file.toFile().length();
        if (now > mostBytes) {
            Files.delete(file); // The next endpoint could not go on from it.
            throw new IOException("its registry sends more than the " + mostBytes + " bytes that a file may have");
        }
        if (!resumes || now <= reached) {
            return false;
        }
        reached = now;
        hasGrown = true;
        idle = Duration.ZERO;
        return true;
    }

    /** So its registry was there a moment ago, and is worth waiting for. */
    boolean hasGrown() {
        return hasGrown;
    }

    void spend(Duration time) {
        idle = idle.plus(time);
    }

    Duration patienceLeft() {
        return patience.minus(idle);
    }

    /** Doubles with each failure in a row. */
    Duration nextPause() {
        return Duration.ofMillis(Math.clamp(idle.toMillis(), 100, 4000));
    }
}
