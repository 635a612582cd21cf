package lamplighter.volume;

public sealed interface FetchResult permits FetchResult.Fetched, FetchResult.Outdated, Ending {
    /** Every page has been checked. */
    record Fetched(StoredObject object) implements FetchResult {}

    /** The object was dropped and collected, and nothing is lost. An owner looks in its index again; a reader needs a new view. */
    record Outdated() implements FetchResult {}
}
