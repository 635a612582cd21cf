package lamplighter.protocol.state.link;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppId;

/** The latest stays on one box of apps that ran there and have left. The box may still have their output, and tells the edges so. */
public final class PastStays {
    private static final int MOST = 256;

    private final Deque<Stay> stays = new ArrayDeque<>();
    private final Map<AppId, List<Long>> generations = new HashMap<>();

    /** @param generation the one at which its last run began */
    public record Stay(AppId app, long generation) {}

    /** It skips those that it has. */
    public void addAll(List<Stay> later) {
        for (Stay stay : later) {
            List<Long> known = generationsOf(stay.app());
            if (!known.contains(stay.generation())) {
                stays.add(stay);
                generations.put(
                        stay.app(),
                        Stream.concat(known.stream(), Stream.of(stay.generation()))
                                .toList());
            }
            if (stays.size() > MOST) {
                generations.computeIfPresent(
                        stays.remove().app(),
                        (_, all) -> all.size() == 1 ? null : List.copyOf(all.subList(1, all.size())));
            }
        }
    }

    /** Oldest first. */
    public List<Stay> all() {
        return List.copyOf(stays);
    }

    public List<Long> generationsOf(AppId app) {
        return generations.getOrDefault(app, List.of());
    }
}
