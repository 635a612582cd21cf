package lamplighter.protocol.routing;

import lamplighter.protocol.link.Link;
import lamplighter.protocol.link.LinkListener;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.link.ToEdge;
import lamplighter.protocol.roster.Member;

/** How an edge reaches boxes. */
public interface Links {
    /** Connects to the member's address, and accepts only its key. */
    Link<ToBox> open(Member member, LinkListener<ToEdge> listener);
}
