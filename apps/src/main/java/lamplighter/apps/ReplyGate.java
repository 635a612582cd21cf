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

    /** The write-back of mapped stores that it has yet to wait for, or 0. */
    private long writeBack;

    private @Nullable Timer wait;

    ReplyGate(AppRequest request, LoadedVolume volume) {
        this.request = request;
        this.volume = volume;
    }

    void pieceCame() {
        writeBack = Math.max(writeBack, volume.nextWriteBack());
        owed = volume.written();
    }

    /** After true, the request is resumed or failed, never from within. */
    boolean holds() {
        if (writeBack == 0 && volume.isSaved(owed)) {
            return false;
        }
        if (wait == null) {
            long awaited = writeBack;
            wait = volume.awaitSaved(awaited, owed, isSaved -> waitEnded(awaited, isSaved));
        }
        return true;
    }

    private void waitEnded(long awaited, boolean isSaved) {
        wait = null;
        if (isSaved) {
            writeBack = writeBack == awaited ? 0 : writeBack;
            request.resumeReply();
        } else {
            request.failUnsaved("what it wrote is not known to be saved");
        }
    }

    VolumeMark mark() {
        return volume.mark();
    }

    void cancel() {
        if (wait != null) {
            wait.cancel();
        }
    }
}
