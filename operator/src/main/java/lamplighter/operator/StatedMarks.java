package lamplighter.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Sequences;
import org.jspecify.annotations.Nullable;

/**
 * How far beats say that volumes have come. An app's record is written seldom, so by that alone a command would take a head that went back
 * for a sound one, which no box would open (rule 3). Read the beats before the heads.
 */
public final class StatedMarks {
    private final Map<String, Long> marks = new HashMap<>();

    /** That state, with what its owner's beat says of its volume. */
    public static CompletableFuture<SavedState> byOwner(Session session, @Nullable Binding binding, SavedState state) {
        Owner owner = binding == null ? null : binding.owner();
        if (owner == null || state.versions().volume() == null) {
            return completedFuture(state);
        }
        return new Beats(session).read(owner.box()).thenApply(stored -> {
            var stated = new StatedMarks();
            stored.map(Beats.Stored::beat)
                    .filter(beat -> beat.incarnation().equals(owner.incarnation()))
                    .ifPresent(beat -> {
                        Sequences held = beat.sequences();
                        if (held != null) {
                            stated.note(beat, held.floor());
                        }
                    });
            return stated.addTo(state);
        });
    }

    /** @param floor the roster's, since a recovery voids what was said before it */
    public void note(Beat beat, long floor) {
        beat.saves().stream()
                .filter(saves -> saves.floor() == floor)
                .flatMap(Saves::marks)
                .forEach(saved -> marks.merge(saved.volume(), saved.mark(), Math::max));
    }

    public SavedState addTo(SavedState state) {
        AppVolume volume = state.versions().volume();
        return volume == null
                ? state
                : state.with(state.versions()
                        .withVolume(volume.savedUpTo(
                                marks.getOrDefault(VolumeMark.of(volume).volume(), 0L))));
    }
}
