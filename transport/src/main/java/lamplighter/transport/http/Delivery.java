package lamplighter.transport.http;

import java.time.Duration;
import lamplighter.protocol.kernel.time.Spans;

/**
 * What a client sent before it left, on its way upstream: an acknowledged upload, or a WebSocket's last messages. <b>The relay stands in
 * for the client until the app has read all of it.</b> Bytes in the app's socket do not count as read, nor does time in which the app is frozen.
 *
 * <p>An app is told that its client has gone only once it has ended its reply. Node, for one, takes the end of its input for an abort, and
 * drops what it has buffered. A box is told at once, and then stands in itself.
 *
 * <p>No kernel shows an app's own buffers, and a wrong guess loses data. So one that has emptied its socket keeps the connection until it
 * ends its reply, for as long as a client that had stayed would wait. Only a reply that shows itself to be a stream is cut sooner: it
 * is far longer than any report on what an app can buffer, or goes on while its app answers nobody else, as when such replies have taken
 * all its workers.
 */
final class Delivery {
    enum Kind {
        /** It fits in one read. */
        SMALL_UPLOAD,
        UPLOAD,
        MESSAGES
    }

    /** Of an upload. Most WebSockets have closed by their first look. */
    private static final Duration FIRST_LOOK = Duration.ofMillis(250);

    private static final Duration LONGEST_LOOK_GAP = Duration.ofSeconds(5);

    /** A slow reader is seen to move only when it refills its buffer. */
    private static final int GRACES_OF_PATIENCE = 6;

    /** What an app may have read and not yet stored. Node holds two reads of 64 KiB. */
    private static final long OWN_BUFFERS = 128 * 1024;

    private static final long LONGEST_REPORT = 8 * OWN_BUFFERS;

    private final Outbound connection;
    private final Kind kind;
    private final Observer observer;
    private final Duration quiet;
    private final Runnable makeWay;

    private long unread = Long.MAX_VALUE;
    private Duration still = Duration.ZERO;
    private boolean madeWay;

    /** The most that was seen unread, and for how long any was. */
    private long backlog;

    private Duration reading = Duration.ZERO;

    /**
     * @param quiet for how long a silent peer may read none of an upload, and an app may work on what it has read
     * @param makeWay called once the connection must give way to live visitors. That is never while an upload is unread.
     */
    Delivery(Outbound connection, Kind kind, Observer observer, Duration quiet, Runnable makeWay) {
        this.connection = connection;
        this.kind = kind;
        this.observer = observer;
        this.quiet = quiet;
        this.makeWay = makeWay;
    }

    void begin(boolean replyIsOver) {
        connection.linger();
        if (replyIsOver || kind == Kind.MESSAGES || connection.upstream().isBox()) {
            connection.endOutput();
        }
        lookAfter(kind == Kind.MESSAGES ? LONGEST_LOOK_GAP : FIRST_LOOK);
    }

    /** Counting looks leaves out this process's own pauses. */
    private void lookAfter(Duration gap) {
        connection.lookAgain(gap, () -> look(gap));
    }

    private void look(Duration gap) {
        long before = unread;
        if (before > 0) {
            unread = connection.unsentBytes() + (connection.isDelivering() ? 1 : 0) + observer.unreadBytes();
            backlog = Math.max(backlog, unread);
            reading = backlog > 0 && !observer.isFrozen() ? reading.plus(gap) : reading;
        }
        if (unread != before || (unread > 0 && connection.tookBytesWithin(gap)) || observer.isFrozen()) {
            still = unread == 0 ? timeForOwnBuffers().negated() : Duration.ZERO;
            connection.forgetWrites();
        } else {
            still = still.plus(gap);
        }
        if (still.compareTo(limit()) >= 0) {
            if (kind == Kind.MESSAGES || !connection.hasEndedOutput()) {
                observer.deliveryCut();
            }
            connection.resetOnClose(connection.peerWrote() && unread == 0);
            connection.close();
            return;
        }
        if (still.compareTo(patience()) >= 0 && !mayBeStoring()) {
            observer.deliveryEnded(); // An app that never reads must still fall asleep.
        }
        if (!madeWay && (unread == 0 || kind == Kind.MESSAGES)) {
            madeWay = true;
            makeWay.run();
        }
        Duration soonest = kind == Kind.MESSAGES ? LONGEST_LOOK_GAP : FIRST_LOOK;
        lookAfter(Spans.min(LONGEST_LOOK_GAP, Spans.max(soonest, still.dividedBy(4))));
    }

    private Duration timeForOwnBuffers() {
        return reading.multipliedBy(OWN_BUFFERS).dividedBy(Math.max(backlog, OWN_BUFFERS));
    }

    /** For how long nothing may move. */
    private Duration limit() {
        if (unread > 0) {
            boolean streams = connection.peerWrote() && !connection.upstream().isBox();
            return kind == Kind.MESSAGES || streams ? patience() : quiet;
        }
        if (mayBeStoring()) {
            return quiet;
        } else if (connection.peerWrote() && kind == Kind.SMALL_UPLOAD) {
            return Duration.ZERO;
        }
        return connection.peerWrote() || connection.hasEndedOutput() ? observer.grace() : patience();
    }

    /** Whether an app has read everything, and has shown no sign of being done with it. */
    private boolean mayBeStoring() {
        boolean mayHaveMore = !connection.upstream().isBox() && (kind == Kind.MESSAGES || !connection.hasEndedOutput());
        boolean isStream = connection.bytesWritten() > LONGEST_REPORT
                || (connection.peerWrote() && observer.keepsVisitorsWaiting());
        return unread == 0 && mayHaveMore && !isStream;
    }

    private Duration patience() {
        return observer.grace().multipliedBy(GRACES_OF_PATIENCE);
    }
}
