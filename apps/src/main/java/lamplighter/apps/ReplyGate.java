package lamplighter.apps;

import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.VolumeMark;
import org.jspecify.annotations.Nullable;

/**
 * Holds one reply until all that its app wrote before it is in the bucket (rule 25). A piece waits only for the writes that came before
 * it, so an app that never stops writing still answers. While a reply is held no more of it is read.
 */
final class ReplyGate {
    private final AppRequest request;
    private final LoadedVolume volume;
    private long owed;
    private @Nullable Timer wait;

    ReplyGate(AppRequest request, LoadedVolume volume) {
        this.request = request;
        this.volume = volume;
    }

    void pieceCame() {
        owed = volume.written();
    }

    /** After true, the request is resumed or failed, never from within. */
    boolean holds() {
        if (volume.isSaved(owed)) {
            return false;
        }
        if (wait == null) {
            wait = volume.awaitSaved(owed, this::waitEnded);
        }
        return true;
    }

    private void waitEnded(boolean isSaved) {
        wait = null;
        if (isSaved) {
            request.resumeReply();
        } else {
            request.failUnsaved("what it wrote is not known to be saved");
        }
    }

    VolumeMark mark() {
        return VolumeMark.of(volume.volume());
    }

    void cancel() {
        if (wait != null) {
            wait.cancel();
        }
    }
}
