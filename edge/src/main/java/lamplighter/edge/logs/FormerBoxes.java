package lamplighter.edge.logs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lamplighter.protocol.routing.Links;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.PastStays;
import lamplighter.protocol.state.link.ToEdge;

/** Where apps have left lines behind, as the boxes have said on their links. Any thread may ask. */
public final class FormerBoxes {
    /** Only an app's latest stays are read. */
    private static final int MOST_STAYS = 8;

    private final Map<String, PastStays> byBox = new HashMap<>();

    record Stay(String box, long generation) {}

    /** The same links, overheard. */
    public Links overhear(Links links, Predicate<String> isInRoster) {
        return (member, listener) -> links.open(member, new LinkListener<>() {
            @Override
            public void received(ToEdge message) {
                if (message instanceof ToEdge.Left left) {
                    add(member.box(), left.stays(), isInRoster);
                } else {
                    listener.received(message);
                }
            }

            @Override
            public void closed() {
                listener.closed();
            }
        });
    }

    synchronized void add(String box, List<PastStays.Stay> stays, Predicate<String> isInRoster) {
        if (!byBox.containsKey(box)) {
            byBox.keySet().removeIf(isInRoster.negate());
        }
        byBox.computeIfAbsent(box, _ -> new PastStays()).addAll(stays);
    }

    /** The latest first. */
    List<Stay> of(AppId app) {
        var stays = new ArrayList<Stay>();
        synchronized (this) {
            byBox.forEach((box, past) -> past.generationsOf(app).forEach(each -> stays.add(new Stay(box, each))));
        }
        return stays.stream()
                .sorted(Comparator.comparingLong(Stay::generation).reversed())
                .limit(MOST_STAYS)
                .toList();
    }
}
