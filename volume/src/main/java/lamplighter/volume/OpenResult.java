package lamplighter.volume;

public sealed interface OpenResult permits OpenResult.Opened, Ending {
    /** @param unchanged whether the root is that of the view which the opener had seen. If not, forget all that was read from it. */
    record Opened(Volume volume, boolean unchanged) implements OpenResult {}
}
