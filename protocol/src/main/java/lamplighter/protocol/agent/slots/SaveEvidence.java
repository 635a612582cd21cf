package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.link.HeirNote;
import lamplighter.protocol.state.roster.Roster;

/**
 * What a box knows of volumes' {@link Saves}, and tells others (rule 3). Its beats and its disk have its own, and those of its earlier
 * incarnations. The heirs of those may have opened the volumes long ago, and read no beat any more, so they are told through an edge too.
 */
public final class SaveEvidence {
    /** A note may be lost, and a slot may be about to change hands. So it is repeated, at gaps that double from this. */
    private static final Duration FIRST_GAP = Duration.ofSeconds(1);

    /** That makes about 17 minutes. */
    private static final int MOST_NOTES = 10;

    /** A box that keeps crashing passes on the saves of no more incarnations. Its beat and its disk may each tell of one. */
    private static final int MOST_FORMER = 8;

    private final OwnershipContext ownership;
    private final BiConsumer<Integer, HeirNote> send;
    private final long floor;
    private List<Saves> former = List.of();

    SaveEvidence(OwnershipContext ownership, BiConsumer<Integer, HeirNote> send) {
        this.ownership = ownership;
        this.send = send;
        floor = ownership.follower().roster().floor();
    }

    /** From the box's earlier incarnations. */
    public void inherit(List<Saves> saves) {
        former = saves.stream()
                .filter(this::counts)
                .distinct()
                .limit(MOST_FORMER)
                .toList();
        if (!former.isEmpty()) {
            hear(former);
            tellHeirs(0);
        }
    }

    private void tellHeirs(int sent) {
        if (sent == MOST_NOTES) {
            former = List.of();
            return;
        }
        Roster roster = ownership.roster();
        former.stream()
                .flatMap(saves -> saves.bySlot().keySet().stream())
                .filter(slot -> slot < roster.slots())
                .map(roster::heirNumber)
                .distinct()
                .filter(heir -> heir != ownership.self().number() && roster.member(heir) != null)
                .forEach(heir -> send.accept(
                        heir,
                        new HeirNote.Saved(former.stream()
                                .flatMap(saves ->
                                        saves.in(slot -> slot < roster.slots() && roster.heirNumber(slot) == heir))
                                .toList())));
        ownership.context().after(FIRST_GAP.multipliedBy(1L << sent), () -> tellHeirs(sent + 1));
    }

    /** From a beat, an edge or a box. */
    public void hear(List<Saves> told) {
        told.stream()
                .filter(this::counts)
                .forEach(saves ->
                        saves.marks().forEach(mark -> ownership.apps().anotherOwnerSaved(saves.incarnation(), mark)));
    }

    /** This incarnation's own marks lie above what its opening found, and a copy of its disk or an edge may bring them back. */
    private boolean counts(Saves saves) {
        return saves.floor() == floor
                && !saves.incarnation().equals(ownership.self().incarnation());
    }

    /** For the box's disk, its own first. */
    public List<Saves> all() {
        return besides(List.of());
    }

    /** For a beat, which has the marks of the apps that it lists. */
    List<Saves> besides(List<AppLoad> listed) {
        Set<String> stated = listed.stream().map(AppLoad::app).collect(Collectors.toSet());
        List<AppLoad> others = ownership.apps().savingApps().stream()
                .filter(app -> !stated.contains(app.app()))
                .toList();
        return Stream.concat(AppLoad.savesOf(others, floor, ownership.self().incarnation()), former.stream())
                .toList();
    }
}
