package lamplighter.node;

import java.lang.System.Logger.Level;
import java.time.Clock;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The logging flags of a long-running command. */
public final class LogOptions {
    @Option(
            names = "--log-format",
            paramLabel = "text|json",
            converter = FormatConverter.class,
            description = "How each line of the log is written (default: text).")
    private LogFormat format = LogFormat.TEXT;

    @Option(
            names = "--log-level",
            paramLabel = "LEVEL",
            converter = LevelConverter.class,
            description = "debug, info, warning or error (default: info).")
    private Level level = Level.INFO;

    /** Call this first. */
    public void install(Clock wallClock) {
        UnblockedLog.install();
        Logs.install(format, level, wallClock);
    }

    /** The same flags, for a child process. */
    public List<String> arguments() {
        return List.of(
                "--log-format=" + format.name().toLowerCase(Locale.ROOT),
                "--log-level=" + level.name().toLowerCase(Locale.ROOT));
    }

    static final class FormatConverter implements ITypeConverter<LogFormat> {
        @Override
        public LogFormat convert(String text) {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "text" -> LogFormat.TEXT;
                case "json" -> LogFormat.JSON;
                default -> throw new TypeConversionException("'" + text + "' is not text or json");
            };
        }
    }

    static final class LevelConverter implements ITypeConverter<Level> {
        @Override
        public Level convert(String text) {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "debug" -> Level.DEBUG;
                case "info" -> Level.INFO;
                case "warn", "warning" -> Level.WARNING;
                case "error" -> Level.ERROR;
                default -> throw new TypeConversionException("'" + text + "' is not debug, info, warning or error");
            };
        }
    }
}
