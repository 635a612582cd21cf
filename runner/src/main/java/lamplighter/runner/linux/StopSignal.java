package lamplighter.runner.linux;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The signal that asks an app to exit. An image may name any. */
public record StopSignal(int number) {
    public static final StopSignal TERM = new StopSignal(Signal.TERM.number);

    /** In the order of their numbers on x86 and ARM. */
    private static final List<String> NAMES = List.of("""
            HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT STOP TSTP TTIN TTOU URG \
            XCPU XFSZ VTALRM PROF WINCH IO PWR SYS""".split(" "));

    private static final Pattern NUMBERED = Pattern.compile("(?<base>RTMIN|RTMAX)?(?<offset>[+-]?[0-9]{1,2})?");
    private static final int RTMIN = 34;
    private static final int RTMAX = 64;

    /** Reads what Docker does: {@code SIGQUIT}, {@code quit}, {@code 3} or {@code SIGRTMIN+3}. */
    public static Optional<StopSignal> parse(String text) {
        String name = text.toUpperCase(Locale.ROOT).replaceFirst("^SIG", "");
        int number = NAMES.indexOf(name) + 1;
        Matcher parts = NUMBERED.matcher(name);
        if (parts.matches()) {
            int base = parts.group("base") == null ? 0 : parts.group("base").equals("RTMIN") ? RTMIN : RTMAX;
            number = base + (parts.group("offset") == null ? 0 : Integer.parseInt(parts.group("offset")));
        }
        return number >= 1 && number <= RTMAX ? Optional.of(new StopSignal(number)) : Optional.empty();
    }

    boolean isIn(long mask) {
        return (mask >>> (number - 1) & 1) != 0;
    }

    /** False if the process is gone. */
    public boolean sendTo(ProcessHandle process) {
        return process.isAlive() && Signal.SEND.call(process.pid(), number) == 0;
    }
}
