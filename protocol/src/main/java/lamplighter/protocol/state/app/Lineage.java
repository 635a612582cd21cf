package lamplighter.protocol.state.app;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The last incarnations to have opened a volume, oldest first. Every head names them, so a mark that comes late can be judged by an owner
 * that is not its maker's first heir (rule 3).
 */
public record Lineage(List<Opener> openers) {
    public static final Lineage NONE = new Lineage(List.of());

    /** Each takes about 8 bytes of every head. Beyond it the oldest goes, and a save that was forgotten before it opened is not noticed. */
    private static final int MOST = 16;

    /**
     * @param name a hash of the incarnation. Two that share one can only hide a loss.
     * @param found the head's mark before it opened. It made the marks from there to what the next one found.
     */
    public record Opener(int name, long found) {}

    public static int nameOf(String incarnation) {
        return incarnation.hashCode();
    }

    /** @param incarnation null if it is not to be stored. Its marks would then pass for the last opener's, so all are forgotten. */
    public Lineage openedBy(@Nullable String incarnation, long found) {
        if (incarnation == null) {
            return NONE;
        } else if (!openers.isEmpty() && openers.getLast().name() == nameOf(incarnation)) {
            return this;
        }
        var next = new ArrayList<>(openers.subList(openers.size() < MOST ? 0 : 1, openers.size()));
        next.add(new Opener(nameOf(incarnation), found));
        return new Lineage(List.copyOf(next));
    }

    /**
     * To what the volume had gone back, if that incarnation reached the mark and another has made it again since. The last opener is not
     * judged, since its marks have no end.
     */
    public OptionalLong wentBackTo(int name, long mark) {
        // An incarnation may tell of the mark that it found, so nothing before its own opening counts against the
        // volume.
        for (int at = openers.size() - 1; at >= 0 && openers.get(at).name() != name; at--) {
            if (openers.get(at).found() < mark) {
                return at == openers.size() - 1
                        ? OptionalLong.empty()
                        : OptionalLong.of(openers.get(at).found());
            }
        }
        return OptionalLong.empty();
    }
}
