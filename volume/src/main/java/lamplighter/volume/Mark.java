package lamplighter.volume;

/**
 * How many heads a volume has had. It is kept outside the volume, so that a head which is missing or older is seen to be lost.
 * The mark of the first opening must be recorded before the app runs.
 */
public record Mark(long sequence) {
    /** The volume may not exist yet, and opening it creates it. */
    public static final Mark NEW = new Mark(0);

    public boolean isBefore(Mark other) {
        return sequence < other.sequence;
    }

    Mark next() {
        return new Mark(sequence + 1);
    }
}
