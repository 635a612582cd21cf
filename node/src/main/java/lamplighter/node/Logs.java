package lamplighter.node;

import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.System.Logger.Level;
import java.time.Clock;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.logging.Handler;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import lamplighter.protocol.kernel.Event;
import org.jspecify.annotations.Nullable;

/** Sends the protocol's events, {@link System.Logger} and the libraries' loggers to standard error, a line each. */
public final class Logs {
    private record Settings(LogFormat format, Level level, Clock clock) {}

    /** Held, because the logging framework forgets the level of a logger that nobody holds. */
    private static final Logger OURS = Logger.getLogger("lamplighter");

    /** Azure's identity library logs each failure three times, beside our own line, and warns at each success. */
    private static final List<Logger> SILENCED =
            List.of(Logger.getLogger("com.azure"), Logger.getLogger("com.microsoft.aad"));

    private static volatile Settings settings = new Settings(LogFormat.TEXT, Level.INFO, Clock.systemUTC());

    private static volatile @Nullable PrintStream library;

    private Logs() {}

    /** Libraries log only their warnings and errors. */
    public static void install(LogFormat format, Level level, Clock clock) {
        settings = new Settings(format, level, clock);
        LogManager.getLogManager().reset();
        Logger root = Logger.getLogger("");
        root.setLevel(java.util.logging.Level.WARNING);
        root.addHandler(new Bridge());
        SILENCED.forEach(logger -> logger.setLevel(java.util.logging.Level.OFF));
        OURS.setLevel(java.util.logging.Level.parse(Integer.toString(level.getSeverity())));
    }

    /** For a node inside another's program, whose standard error and other loggers stay as they are. */
    public static synchronized void installForLibrary() {
        if (library == null) {
            library = UnblockedLog.stream();
            OURS.setUseParentHandlers(false);
            OURS.addHandler(new Bridge());
        }
    }

    /** Gives the lines that wait a moment to be written. */
    public static void flush() {
        UnblockedLog.finish();
    }

    /** A line of an app's output. However many come, they take no room from the node's own lines. */
    public static void appLine(String app, String id, String stream, String text) {
        Settings now = settings;
        if (Level.INFO.getSeverity() >= now.level().getSeverity()) {
            var origin = new LogFormat.Origin(app, id, stream);
            UnblockedLog.addAppLine(
                    now.format().line(now.clock().instant(), Level.INFO, origin, "app " + app + ": " + text));
        }
    }

    /** The box's word about an app's output. */
    public static void appWarning(String app, String id, String predicate) {
        Settings now = settings;
        if (Level.WARNING.getSeverity() >= now.level().getSeverity()) {
            var origin = new LogFormat.Origin(app, id, null);
            UnblockedLog.addAppLine(
                    now.format().line(now.clock().instant(), Level.WARNING, origin, "app " + app + " " + predicate));
        }
    }

    static void event(String node, Event event, String message) {
        write(event.level(), node, name(event), message);
    }

    static String name(Event event) {
        return event.name().toLowerCase(Locale.ROOT);
    }

    private static void write(Level level, @Nullable String node, String event, String message) {
        Settings now = settings;
        if (level.getSeverity() >= now.level().getSeverity()) {
            Objects.requireNonNullElse(library, System.err)
                    .println(now.format().line(now.clock().instant(), level, node, event, message));
        }
    }

    private static final class Bridge extends Handler {
        private final SimpleFormatter formatter = new SimpleFormatter();

        @Override
        public void publish(LogRecord entry) {
            String logger = Objects.requireNonNullElse(entry.getLoggerName(), "");
            String message = Objects.requireNonNullElse(formatter.formatMessage(entry), "");
            if (entry.getThrown() != null) {
                var trace = new StringWriter();
                entry.getThrown().printStackTrace(new PrintWriter(trace));
                message += ": " + trace.toString().strip();
            }
            write(level(entry.getLevel().intValue()), null, logger.substring(logger.lastIndexOf('.') + 1), message);
        }

        private static Level level(int severity) {
            for (Level level : new Level[] {Level.ERROR, Level.WARNING, Level.INFO}) {
                if (severity >= level.getSeverity()) {
                    return level;
                }
            }
            return Level.DEBUG;
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
