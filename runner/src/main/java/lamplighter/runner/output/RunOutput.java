package lamplighter.runner.output;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import lamplighter.node.Logs;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.OutputLine.Kind;
import lamplighter.runner.process.Lines;
import lamplighter.runner.process.Pipe;
import org.jspecify.annotations.Nullable;

/**
 * Where one run's output goes: to the box's log, and to the {@link KeptOutput} between a first and a last line of the box's own. Nothing
 * of a held run passes until it is released (rule 24). Until then its output waits in the pipes.
 */
public final class RunOutput {
    private static final System.Logger LOG = System.getLogger("lamplighter.app");

    /** A process that has left the run may keep a pipe open for ever. */
    private static final Duration TO_DRAIN = Duration.ofSeconds(3);

    private static final int LONGEST_CAUSE = 2000;

    private final String app;
    private final @Nullable AppId id;
    private final BoxRate box;
    private final CompletableFuture<Boolean> mayPass;
    private volatile KeptOutput.@Nullable Writer kept;
    private CompletableFuture<?> drained = completedFuture(null);

    /** For a program of the box's own. Its lines go only to the log. */
    public RunOutput(String name) {
        this(name, null, new BoxRate(), null, completedFuture(true));
    }

    RunOutput(
            String app,
            @Nullable AppId id,
            BoxRate box,
            KeptOutput.@Nullable Writer writer,
            CompletableFuture<Boolean> released) {
        this.app = app;
        this.id = id;
        this.box = box;
        mayPass = released.thenCompose(may -> {
            if (!may || writer == null) {
                return completedFuture(may);
            }
            kept = writer;
            return writer.start().thenApply(_ -> true);
        });
    }

    public void read(OutputPipes pipes) throws IOException {
        read(pipes, _ -> false);
    }

    /** @param takes is offered each line of the standard output first, on the pipes' thread, and then an empty one at its end */
    public void read(OutputPipes pipes, Predicate<String> takes) throws IOException {
        var done = new CompletableFuture<Void>();
        try {
            Pipe.startReader(() -> {
                try {
                    if (mayPass.join()) {
                        pipes.copyTo(new RateLimit(new Sink(takes), box), stream -> {
                            var _ = stream == Kind.STDOUT && takes.test("");
                        });
                    }
                } catch (IOException e) {
                    LOG.log(WARNING, "the output of app " + app + " cannot be read: " + e.getMessage());
                } finally {
                    pipes.stopReading();
                    done.complete(null);
                }
            });
        } catch (IOException e) {
            pipes.stopReading();
            throw e;
        }
        drained = CompletableFuture.allOf(drained, done);
    }

    /** Once, when the run is gone. Its pipes may still hold lines. */
    public void end(String why) {
        KeptOutput.Writer writer = kept;
        if (writer != null) {
            writer.end(
                    Lines.plain(Ascii.truncate(why, LONGEST_CAUSE, "...")),
                    drained.copy().completeOnTimeout(null, TO_DRAIN.toMillis(), MILLISECONDS));
        }
    }

    private final class Sink implements OutputSink {
        private final Predicate<String> takes;

        Sink(Predicate<String> takes) {
            this.takes = takes;
        }

        @Override
        public void line(Kind stream, String text) {
            if (stream != Kind.STDOUT || text.isEmpty() || !takes.test(text)) {
                keep(stream, text);
                Logs.appLine(app, id == null ? "" : id.text(), stream.name().toLowerCase(Locale.ROOT), text);
            }
        }

        @Override
        public void dropped(long lines) {
            String text = lines + " lines were dropped, as they came faster than the box logs them";
            keep(Kind.DROPPED, text);
            Logs.appWarning(app, id == null ? "" : id.text(), "writes too much: " + text);
        }

        private void keep(Kind kind, String text) {
            KeptOutput.Writer writer = kept;
            if (writer != null) {
                writer.add(kind, text);
            }
        }
    }
}
