package lamplighter.protocol.state.link;

import java.util.Optional;
import java.util.function.Function;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.Signed;

/** Link messages as bytes. A message that this release does not know is skipped. */
public final class Wire {
    public static final int MAX_MESSAGE_BYTES = 8 << 20;
    /** The highest slot limit that may be set. One box may come to hold every slot, and its word must fit a message. */
    public static final int MOST_SLOTS = 65_536;

    private Wire() {}

    public static byte[] encode(ToBox message) {
        return Json.encode(message);
    }

    /**
     * For all of one edge's links. When a site is lost, every box is sent the same receipts and steps, by the thread that must also vouch in
     * time (rule 27). So each is encoded once (journal/where-the-time-goes.md).
     */
    public static Function<ToBox, byte[]> encoderOfAnEdge() {
        return Json.encoderSharing(Signed.class, RosterHead.Step.class)::apply;
    }

    public static byte[] encode(ToEdge message) {
        return Json.encode(message);
    }

    public static Optional<ToBox> toBox(byte[] bytes) {
        return Json.decode(bytes, ToBox.class);
    }

    public static Optional<ToEdge> toEdge(byte[] bytes) {
        return Json.decode(bytes, ToEdge.class);
    }
}
