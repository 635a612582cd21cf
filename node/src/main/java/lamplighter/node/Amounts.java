package lamplighter.node;

import java.util.Locale;

/** Counts and sizes as a person reads them. */
public final class Amounts {
    private Amounts() {}

    public static String number(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    /** {@code 1 box}, {@code 40,000 hostnames}. */
    public static String count(long value, String noun) {
        return number(value) + " " + noun + (value == 1 ? "" : noun.endsWith("x") ? "es" : "s");
    }

    /** {@code 512 bytes}, {@code 1.5 GiB}. */
    public static String size(long bytes) {
        int unit = Math.min(4, (Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, bytes))) / 10);
        return unit == 0
                ? count(bytes, "byte")
                : String.format(Locale.ROOT, "%.1f %siB", bytes / Math.pow(1024, unit), "KMGT".charAt(unit - 1));
    }
}
