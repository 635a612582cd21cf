package lamplighter.node.doctor;

/** Ends a check. The message is the cause, for the operator. */
final class Unfit extends RuntimeException {
    Unfit(String cause) {
        super(cause);
    }
}
