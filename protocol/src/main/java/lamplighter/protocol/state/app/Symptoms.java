package lamplighter.protocol.state.app;

import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * What boxes have seen one version of an app do that may have lost a commit or given a wrong answer. No box can prevent these, so its
 * owner is told. Each costs a write only while it is news.
 *
 * @param killedStops counts up to {@link #MOST_COUNTED}
 */
public record Symptoms(
        long version,
        int killedStops,
        @Nullable StoreTime lastKilled,
        boolean strayBytes,
        boolean unframedReplies,
        boolean cutUploads) {
    public static final int MOST_COUNTED = 100;

    public enum Kind {
        /** It was asked to stop, and was still there when its time was up. */
        KILLED_STOP,
        /** It wrote past the end of a reply, on a connection that was to carry another request. */
        STRAY_BYTES,
        /** A reply had neither a length nor chunks. */
        UNFRAMED_REPLY,
        /** The box hung up on it while it may have been storing what a client that has left had sent. */
        CUT_UPLOAD
    }

    /** Those of another version are forgotten. To add the same again changes nothing, so a write may be repeated. */
    public static Symptoms adding(@Nullable Symptoms before, long version, Kind kind, StoreTime at) {
        Symptoms known = before != null && before.version == version
                ? before
                : new Symptoms(version, 0, null, false, false, false);
        boolean isNewKill = kind == Kind.KILLED_STOP
                && known.killedStops < MOST_COUNTED
                && (known.lastKilled == null || known.lastKilled.epochMillis() < at.epochMillis());
        return new Symptoms(
                version,
                known.killedStops + (isNewKill ? 1 : 0),
                isNewKill ? at : known.lastKilled,
                known.strayBytes || kind == Kind.STRAY_BYTES,
                known.unframedReplies || kind == Kind.UNFRAMED_REPLY,
                known.cutUploads || kind == Kind.CUT_UPLOAD);
    }
}
