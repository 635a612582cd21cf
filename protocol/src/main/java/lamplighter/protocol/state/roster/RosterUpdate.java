package lamplighter.protocol.state.roster;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a node to a later revision of the roster with no read. Each step is hashed onto those before it, so one signature
 * covers any number of them, whoever wrote them, and shows that they continue the node's own history.
 *
 * @param receipt a {@link Receipt.Revision}
 * @param steps the last ones up to that revision
 * @param mark that revision's, if it was asked for
 */
public record RosterUpdate(
        Signed receipt,
        List<RosterHead.Step> steps,
        @Nullable ProgressMark mark) {

    /** The later head, if this leads on from that one with no gap and matches its receipt. The signature is not checked. */
    Optional<RosterHead> onto(RosterHead known) {
        return receipt.read(Receipt.Revision.class, known).flatMap(signed -> onto(known, signed));
    }

    private Optional<RosterHead> onto(RosterHead known, Receipt.Revision signed) {
        long lacking = signed.epoch() - known.epoch();
        if (signed.revision() <= known.revision() || lacking < 0 || lacking > steps.size()) {
            return Optional.empty();
        }
        List<RosterHead.Step> news = steps.subList(steps.size() - (int) lacking, steps.size());
        String digest = known.digest();
        for (RosterHead.Step step : news) {
            digest = step.onto(digest);
        }
        if (!digest.equals(signed.digest())
                || (mark != null && !Receipt.digestOf(mark).equals(signed.mark()))) {
            return Optional.empty();
        }
        return Optional.of(new RosterHead(
                        known.cluster(),
                        known.floor(),
                        signed.revision(),
                        signed.writes(),
                        signed.epoch(),
                        digest,
                        known.snapshot(),
                        Stream.concat(known.steps().stream(), news.stream()).toList(),
                        mark == null ? known.progress() : mark,
                        known.format()))
                .filter(next -> next.mayFollow(known));
    }

    @Override
    public String toString() {
        return "%d steps, signed by member %d".formatted(steps.size(), receipt.signer());
    }
}
