package lamplighter.protocol.warden;

import java.util.function.Function;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Signed;

/** How a warden's receipts reach the edges. */
public interface Announcer {
    /** Signs the receipt, and sends it to every linked edge in that message. An agent that is no member sends nothing. */
    void announce(Receipt receipt, Function<Signed, ToEdge> message);
}
