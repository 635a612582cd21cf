package lamplighter.node.doctor;

import java.util.Locale;

/** What one check found. A warning is a weakness that the protocol copes with, or that the operator has accepted; a failure makes the store unfit. */
public record Finding(String check, Verdict verdict, String detail) {
    public enum Verdict {
        OK,
        WARNING,
        FAILED;

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static Finding ok(String check, String detail) {
        return new Finding(check, Verdict.OK, detail);
    }

    static Finding warning(String check, String detail) {
        return new Finding(check, Verdict.WARNING, detail);
    }

    static Finding failed(String check, String detail) {
        return new Finding(check, Verdict.FAILED, detail);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%-8s %-12s %s", verdict.label(), check, detail);
    }
}
