package lamplighter.box;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.link.PastStays;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.runner.guard.OutputLink;
import lamplighter.transport.call.CallServices;

/** Lets edges read apps' output: it answers their calls, and tells each link of the apps that have left lines behind here. */
final class OutputService {
    private static final int MOST_READERS = 256;

    private final OutputLink output;

    /** On the protocol thread. */
    private final Set<Link<ToEdge>> links = new HashSet<>();

    OutputService(OutputLink output, CallServices calls, Executor protocol) {
        this.output = output;
        calls.answer(OutputQuery.SERVICE, MOST_READERS, OutputQuery.class, query -> {
            try {
                return output.read(query).get();
            } catch (ExecutionException e) {
                throw new IOException("the guard gave no answer", e);
            }
        });
        output.whenLeaving(stays -> protocol.execute(() -> links.forEach(link -> link.send(new ToEdge.Left(stays)))));
    }

    /** On the protocol thread. */
    LinkListener<ToBox> follow(Link<ToEdge> link, LinkListener<ToBox> box) {
        links.add(link);
        List<PastStays.Stay> stays = output.pastStays();
        if (!stays.isEmpty()) {
            link.send(new ToEdge.Left(stays));
        }
        return new LinkListener<>() {
            @Override
            public void received(ToBox message) {
                box.received(message);
            }

            @Override
            public void closed() {
                links.remove(link);
                box.closed();
            }
        };
    }
}
