package lamplighter.volume;

public sealed interface ReadResult permits ReadResult.Found, ReadResult.Absent, Ending.StateLost {
    record Found(View view) implements ReadResult {}

    /** The volume has yet to be made, or has no such snapshot. */
    record Absent() implements ReadResult {}
}
