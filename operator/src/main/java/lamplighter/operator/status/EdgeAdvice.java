package lamplighter.operator.status;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.ToBox;

/** Says when the edges are too few, or badly placed, to be witnesses. */
final class EdgeAdvice {
    private EdgeAdvice() {}

    static List<String> on(OwnerSurvey survey) {
        List<WitnessTerm> terms = survey.boxes().stream()
                .flatMap(box -> Stream.ofNullable(box.beat()))
                .filter(beat -> !beat.isSealed())
                .flatMap(beat -> Stream.ofNullable(beat.witnesses()))
                .toList();
        return on(survey.roster().settings(), survey.edges(), terms);
    }

    /**
     * @param listed the edges' directory, oldest first. It keeps edges that have stopped.
     * @param terms those that live boxes name, which show the edges that run
     */
    static List<String> on(Settings settings, List<EdgeProfile> listed, List<WitnessTerm> terms) {
        if (!settings.witness()) {
            return List.of();
        }
        List<String> named = terms.stream()
                .flatMap(term -> term.edges().stream())
                .distinct()
                .map(ToBox.Hello::nameOf)
                .toList();
        var running = new TreeMap<String, EdgeProfile>();
        listed.stream().filter(edge -> named.contains(edge.name())).forEach(edge -> running.put(edge.name(), edge));
        List<String> pools = running.values().stream()
                .map(EdgeProfile::pool)
                .distinct()
                .sorted()
                .toList();
        List<String> diskless = running.values().stream()
                .filter(edge -> !edge.keepsData())
                .map(EdgeProfile::name)
                .toList();

        var advice = new ArrayList<String>();
        String harm = settings.rideOut()
                ? "A lost site can end every ride, or stay dark until its own is over"
                : "A lost site can take the long lease to fail over";
        if (running.isEmpty()) {
            advice.add("no box has a witness; run an edge in each of three pools");
        } else if (running.size() < WitnessTerm.MOST_EDGES) {
            advice.add("too few witnesses: only %s. %s; run an edge in each of three pools"
                    .formatted(String.join(" and ", running.keySet()), harm));
        } else if (pools.size() < WitnessTerm.MOST_EDGES) {
            advice.add("all witnesses are in %s. %s; run an edge in each of three pools"
                    .formatted(String.join(" and ", pools), harm));
        }
        if (settings.rideOut() && !diskless.isEmpty()) {
            advice.add("without --data, %s cannot restart while the bucket is away"
                    .formatted(String.join(", ", diskless)));
        }
        return advice;
    }
}
