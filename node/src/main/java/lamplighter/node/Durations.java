package lamplighter.node;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as people write them: {@code 500ms}, {@code 1.5s}, {@code -10m}, {@code 2h}. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("([+-]?[0-9]{1,9}(?:\\.[0-9]{1,3})?)(ms|s|m|h)");
    private static final Duration LONGEST = Duration.ofDays(3650);

    private Durations() {}

    public static Duration parse(String text) {
        if (text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher match = FORM.matcher(text);
        if (!match.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a duration, such as 500ms, 10s, 5m or 1h");
        }
        long unitMillis = switch (match.group(2)) {
            case "ms" -> 1;
            case "s" -> 1000;
            case "m" -> 60_000;
            default -> 3_600_000;
        };
        Duration duration = Duration.ofMillis(new BigDecimal(match.group(1))
                .multiply(BigDecimal.valueOf(unitMillis))
                .longValue());
        if (duration.abs().compareTo(LONGEST) > 0) {
            throw new IllegalArgumentException("'" + text + "' is more than ten years");
        }
        return duration;
    }

    /** In the largest unit that is exact; {@link #parse} reads it back. */
    public static String format(Duration duration) {
        long millis = duration.toMillis();
        if (millis % 1000 != 0) {
            return Math.abs(millis) < 1000
                    ? millis + "ms"
                    : BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString() + "s";
        }
        if (millis == 0 || millis % 60_000 != 0) {
            return millis / 1000 + "s";
        }
        return millis % 3_600_000 == 0 ? millis / 3_600_000 + "h" : millis / 60_000 + "m";
    }

    /** For an option that may be negative. */
    public static final class Signed extends Parsing<Duration> {
        public Signed() {
            super(Durations::parse);
        }
    }

    /** For an option that is zero or more. */
    public static final class Converter extends Parsing<Duration> {
        public Converter() {
            super(text -> {
                Duration duration = parse(text);
                if (duration.isNegative()) {
                    throw new IllegalArgumentException("'" + text + "' is negative");
                }
                return duration;
            });
        }
    }
}
