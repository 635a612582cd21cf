package lamplighter.protocol.state.roster;

import java.util.SortedSet;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.cluster.Settings;

/** What operators have chosen, and the roster holds, as of that epoch. The rest of a roster can be found out again. */
public record RosterChoices(long epoch, Settings settings, SortedSet<String> drained, SlotClasses classes)
        implements Checksum.Carried {
    public static final String KEY = RosterHead.SNAPSHOTS + "choices";

    /** With no slot classes. */
    public RosterChoices(long epoch, Settings settings, SortedSet<String> drained) {
        this(epoch, settings, drained, SlotClasses.NONE);
    }

    public static SpareCopy<RosterChoices> spareCopy(Context context) {
        return new SpareCopy<>(context, KEY, RosterChoices.class, RosterChoices::epoch);
    }

    public static RosterChoices of(Roster roster) {
        return new RosterChoices(roster.epoch(), roster.settings(), roster.drained(), roster.classes());
    }

    public RosterChoices at(long otherEpoch) {
        return new RosterChoices(otherEpoch, settings, drained, classes);
    }

    /** The key in a backup may have been retired since, or be on no box. So one that the fleet has now stays, as do its volumes. */
    public RosterChoices replacing(RosterChoices present) {
        String key = present.settings.secretKey();
        Settings next = settings.withVolumesIn(present.settings.volumeBuckets());
        return new RosterChoices(epoch, key == null ? next : next.withSecretKey(key), drained, classes);
    }

    public RosterChoices withAncestor(String cluster) {
        return new RosterChoices(epoch, settings.withAncestor(cluster), drained, classes);
    }

    public RosterChoices withoutVolumeBuckets() {
        return new RosterChoices(epoch, settings.withoutVolumeBuckets(), drained, classes);
    }

    /** A rehearsal keeps its volumes in its own bucket, away from those of the real apps, whose ids it has. */
    public RosterChoices withRehearsal(boolean value) {
        Settings next = settings.withRehearsal(value);
        return new RosterChoices(epoch, value ? next.withoutVolumeBuckets() : next, drained, classes);
    }

    /** A roster that starts afresh with these choices. */
    public Change restarting(long floor, int slots) {
        return Change.restarting(floor, settings, slots, drained)
                .withClasses(classes.groups().stream()
                        .map(group -> new SlotClasses.Group(
                                group.of(),
                                group.slots().stream()
                                        .filter(slot -> slot < slots)
                                        .toList()))
                        .toList());
    }
}
