package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/**
 * How many of those who waited in a {@link Line} may be at the box and unanswered.
 *
 * <p>A box that is short of CPU answers no sooner for being sent more, and each further request takes a connection, whose handshake
 * costs it several requests. So the window widens only slowly while answers come. While none does, the app is slow or the requests are
 * long polls, and it widens fast enough to empty the line in time.
 */
final class Window {
    /** As many as a browser sends at once. */
    private static final int FIRST = 6;

    private static final double PER_SECOND = 2;
    private static final double LEAST_PER_SILENT_SECOND = 40;
    private static final Duration SILENCE = Duration.ofMillis(100);

    private static final Duration OVERTAKEN_BY = Duration.ofMillis(250);

    private final LocalTick openedAt;
    private LocalTick answeredAt;
    private LocalTick widenedUntil;
    private double bySilence;
    private int longestLine;

    Window(LocalTick now) {
        openedAt = now;
        answeredAt = now;
        widenedUntil = now;
    }

    /** A busy box answers roughly in order. A request that a much later one has overtaken waits for its app, and no longer counts. */
    static boolean overtakes(LocalTick answeredWasLetGo, LocalTick otherWasLetGo) {
        return otherWasLetGo.plus(OVERTAKEN_BY).isBefore(answeredWasLetGo);
    }

    void answered(LocalTick now) {
        answeredAt = now;
    }

    double widthAt(LocalTick now, int inLine) {
        longestLine = Math.max(longestLine, inLine);
        if (answeredAt.plus(SILENCE).isBefore(now)) {
            double perSecond = Math.max(LEAST_PER_SILENT_SECOND, longestLine / Spans.seconds(Line.CATCHES_UP_WITHIN));
            bySilence += perSecond * Spans.seconds(now.leftAt(widenedUntil.orLater(answeredAt)));
            widenedUntil = now;
        }
        return FIRST + PER_SECOND * Spans.seconds(now.since(openedAt)) + bySilence;
    }
}
