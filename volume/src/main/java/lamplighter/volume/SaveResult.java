package lamplighter.volume;

public sealed interface SaveResult permits SaveResult.Saved, SaveResult.Refused, Ending {
    record Saved(Mark mark) implements SaveResult {}

    /** An order about snapshots was not carried out, and changed nothing. A plain save is never refused. */
    record Refused(String reason) implements SaveResult, EditResult {}
}
