package lamplighter.edge.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/status}: all that the status page shows. */
record Overview(
        String edge,
        String pool,
        long epoch,
        @Nullable String trouble,
        int hostnames,
        @JsonProperty("dark_count") int darkCount,
        @JsonProperty("failing_count") long failingCount,
        List<FailureWatch.App> failing,
        List<Box> boxes,
        List<Dark> dark,
        List<Departure> departures,
        List<Move> moves) {

    private static final int LISTED = 12;

    record Box(String box, String pool, String state, boolean heard, int hostnames, String address, String version) {}

    record Dark(String hostname, String reason, long seconds) {}

    record Departure(String box, String at, String cause) {}

    /** @param others how many more hostnames moved with this one */
    record Move(String hostname, int others, String from, String to, long generation, long seconds) {}

    /** The first hostnames of these slots, and no more than that many of each. */
    private static List<HostRow> examples(Fleet fleet, Map<Integer, Integer> wanted) {
        var found = new ArrayList<HostRow>();
        var left = new HashMap<>(wanted);
        for (Iterator<HostRow> rows = fleet.rows().iterator(); !left.isEmpty() && rows.hasNext(); ) {
            HostRow row = rows.next();
            if (left.containsKey(row.slot())) {
                found.add(row);
                left.computeIfPresent(row.slot(), (_, count) -> count > 1 ? count - 1 : null);
            }
        }
        return found;
    }

    static Overview of(EdgeProfile edge, Fleet fleet, SlotWatch watch, FailureWatch.Failures failures, long now) {
        Roster roster = fleet.roster();
        SlotCounts counts = fleet.counts();
        List<Integer> darkSlots = IntStream.range(0, counts.slots())
                .filter(slot -> counts.hostnamesIn(slot) > 0 && watch.holder(slot) == null)
                .boxed()
                .sorted(Comparator.comparing((Integer slot) -> watch.darkFor(slot, now))
                        .reversed())
                .toList();
        return new Overview(
                edge.name(),
                edge.pool(),
                roster.epoch(),
                fleet.trouble(),
                Math.toIntExact(counts.hostnames()),
                darkSlots.stream().mapToInt(counts::hostnamesIn).sum(),
                failures.count(),
                failures.longest(),
                boxes(roster, fleet, watch, counts),
                dark(fleet, watch, counts, darkSlots, now),
                roster.departures().reversed().stream()
                        .limit(LISTED)
                        .map(gone -> new Departure(gone.box(), gone.at().toString(), gone.cause()))
                        .toList(),
                moves(fleet, watch, counts, now));
    }

    private static List<Box> boxes(Roster roster, Fleet fleet, SlotWatch watch, SlotCounts counts) {
        Map<String, Integer> loads = new HashMap<>();
        for (int slot = 0; slot < counts.slots(); slot++) {
            Holder holder = watch.holder(slot);
            if (holder != null) {
                loads.merge(holder.member().incarnation(), counts.hostnamesIn(slot), Integer::sum);
            }
        }
        return roster.members().stream()
                .sorted(Comparator.comparing(Member::box))
                .map(member -> new Box(
                        member.box(),
                        member.profile().pool(),
                        member.state().text(),
                        fleet.hears(member),
                        loads.getOrDefault(member.incarnation(), 0),
                        member.profile().address(),
                        fleet.releaseOf(member)))
                .toList();
    }

    private static List<Dark> dark(Fleet fleet, SlotWatch watch, SlotCounts counts, List<Integer> slots, long now) {
        var wanted = new HashMap<Integer, Integer>();
        for (int i = 0, left = LISTED; i < slots.size() && left > 0; i++) {
            wanted.put(slots.get(i), Math.min(left, counts.hostnamesIn(slots.get(i))));
            left -= counts.hostnamesIn(slots.get(i));
        }
        List<Dark> dark = new ArrayList<>();
        for (HostRow row : examples(fleet, wanted)) {
            if (Lookup.of(fleet, row.name()).fields().get("refused") instanceof String reason) {
                dark.add(new Dark(
                        row.name(), reason, watch.darkFor(row.slot(), now).toSeconds()));
            }
        }
        dark.sort(Comparator.comparingLong(Dark::seconds).reversed().thenComparing(Dark::hostname));
        return dark;
    }

    /** A hostname that has joined a slot since its move has not moved. */
    private static List<Move> moves(Fleet fleet, SlotWatch watch, SlotCounts counts, long now) {
        var moves = watch.moves().stream()
                .filter(move -> move.hostnames() > 0 && counts.hostnamesIn(move.slot()) > 0)
                .limit(LISTED)
                .toList();
        var names = new HashMap<SlotWatch.Move, String>();
        for (Iterator<HostRow> rows = fleet.rows().iterator(); names.size() < moves.size() && rows.hasNext(); ) {
            HostRow row = rows.next();
            for (SlotWatch.Move move : moves) {
                if (move.slot() == row.slot() && row.version() <= move.catalog()) {
                    names.putIfAbsent(move, row.name());
                }
            }
        }
        return moves.stream()
                .filter(names::containsKey)
                .map(move -> new Move(
                        names.getOrDefault(move, ""),
                        move.hostnames() - 1,
                        move.from(),
                        move.to(),
                        move.generation(),
                        TimeUnit.NANOSECONDS.toSeconds(now - move.atNanos())))
                .toList();
    }
}
