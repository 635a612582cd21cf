package lamplighter.apps;

/** What the acting agent and a retired one say of a request that the latter carries. It is a stored format. */
public record RequestNote(int number, What what, AppRequest.ReplyKind reply, String why) {
    /** The {@code why} of an end that came with the end of the app's reply. */
    static final String FINISHED = "finished";

    /** The {@code why} of an order to fail that spares an acknowledged upload. A carrier of 0.7.0 spares none. */
    static final String LAPSED = "the box's lease lapsed";

    /** The first three are orders to the carrier, and the others its news. */
    public enum What {
        FAIL,
        CUT_OFF,
        GO_AWAY,
        REPLIED,
        ENDED
    }

    RequestNote(int number, What what) {
        this(number, what, AppRequest.ReplyKind.NONE, "");
    }
}
