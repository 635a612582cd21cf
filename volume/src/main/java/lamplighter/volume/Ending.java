package lamplighter.volume;

/** Why a volume cannot be used any further. Whatever was confirmed before stays confirmed. */
public sealed interface Ending extends OpenResult, SaveResult, FetchResult {
    String reason();

    /** Somebody else has opened the volume since. A save that was under way may have landed. */
    record Superseded(String reason) implements Ending {}

    /** The head or an object is missing, corrupt or older than it was. The app is refused with {@code state-lost}. */
    record StateLost(String reason) implements Ending, ReadResult, EditResult {}

    record Closed(String reason) implements Ending {}
}
