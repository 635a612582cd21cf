package lamplighter.volume;

public sealed interface EditResult permits EditResult.Made, EditResult.Overtaken, SaveResult.Refused, Ending.StateLost {
    /** @param mark of a head that shows the edit */
    record Made(Mark mark) implements EditResult {}

    /** The head is no longer the one that was seen. The edit may have been made first, which the next head shows. */
    record Overtaken() implements EditResult {}
}
