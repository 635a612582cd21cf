package lamplighter.protocol.state.cluster;

import java.util.List;

/**
 * Who holds the seats of a {@link WitnessTerm}. In an outage no beat can name other witnesses, so a box gives a lost one's seat
 * away by telling those that stay. It counts on the newcomer only once a majority has saved that. So every proof includes a
 * withdrawal that tells of the change, and the former holder's then counts for nothing. See {@code testing/models/seats.pml}.
 */
public record Lineup(List<Seat> seats) {
    /** @param since the version that gave it to this edge */
    public record Seat(String edge, int since) {}

    public Lineup {
        seats = List.copyOf(seats);
    }

    public static Lineup first(WitnessTerm term) {
        return new Lineup(term.edges().stream().map(edge -> new Seat(edge, 0)).toList());
    }

    public int version() {
        return seats.stream().mapToInt(Seat::since).max().orElse(0);
    }

    public List<String> edges() {
        return seats.stream().map(Seat::edge).toList();
    }

    public Lineup replacing(String lost, String newcomer) {
        var taken = new Seat(newcomer, version() + 1);
        return new Lineup(seats.stream()
                .map(seat -> seat.edge.equals(lost) ? taken : seat)
                .toList());
    }

    /** Whether the edge has a seat, and had it already in that version. */
    public boolean hasSeated(String edge, int version) {
        return seats.stream().anyMatch(seat -> seat.edge.equals(edge) && seat.since <= version);
    }
}
