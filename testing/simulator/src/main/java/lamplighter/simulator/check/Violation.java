package lamplighter.simulator.check;

/** A broken promise. It ends the run, and is an {@link Error} so that no protocol code on the stack swallows it. */
public final class Violation extends Error {
    private final String complaint;

    public Violation(Class<?> checker, String detail) {
        this.complaint = checker.getSimpleName() + ": " + detail;
    }

    public String complaint() {
        return complaint;
    }

    @Override
    public String getMessage() {
        return complaint;
    }
}
