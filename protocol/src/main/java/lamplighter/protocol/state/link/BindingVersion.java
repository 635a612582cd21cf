package lamplighter.protocol.state.link;

/**
 * How far a slot's binding had come when a reply left its box. The bucket had acknowledged that much.
 *
 * @param sequence of the last write to the binding by a box
 */
public record BindingVersion(long generation, long sequence) {
    public boolean isAfter(BindingVersion other) {
        return generation > other.generation || (generation == other.generation && sequence > other.sequence);
    }
}
