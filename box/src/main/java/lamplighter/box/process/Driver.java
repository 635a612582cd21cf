package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lamplighter.protocol.time.Scheduler;

/** Makes one call to the {@code --app-driver} program. Its standard error goes straight to the log. */
final class Driver {
    private static final int MAX_OUTPUT_BYTES = 1 << 20;

    private final String program;
    private final int appNice;
    private final Path scratch;
    private final Scheduler scheduler;

    /** How a call ended. */
    sealed interface Outcome {}

    record Done(List<String> lines) implements Outcome {}

    record Failed(String why) implements Outcome {}

    Driver(String program, int appNice, Path scratch, Scheduler scheduler) {
        this.program = program;
        this.appNice = appNice;
        this.scratch = scratch;
        this.scheduler = scheduler;
    }

    /** For a verb that prints nothing: it needs no disk, so a broken disk cannot prevent a freeze or a kill. */
    Runnable tell(String verb, Map<String, String> environment, Duration timeout, Consumer<Outcome> ended) {
        return Program.run(
                command(verb, environment).redirectOutput(Redirect.DISCARD),
                timeout,
                scheduler,
                failure -> ended.accept(failure.isPresent() ? failed(verb, failure.get()) : new Done(List.of())));
    }

    /** The answer goes through a file, because an app that the driver leaves behind would hold a pipe open. */
    Runnable ask(String verb, Map<String, String> environment, Duration timeout, Consumer<Outcome> ended) {
        Path answer;
        try {
            answer = Files.createTempFile(Files.createDirectories(scratch), verb, null);
        } catch (IOException e) {
            scheduler.execute(() -> ended.accept(failed(verb, "has nowhere to write: " + e)));
            return () -> {};
        }
        return Program.run(command(verb, environment).redirectOutput(answer.toFile()), timeout, scheduler, failure -> {
            Outcome printed = readAndDelete(verb, answer);
            ended.accept(failure.isPresent() ? failed(verb, failure.get()) : printed);
        });
    }

    private ProcessBuilder command(String verb, Map<String, String> environment) {
        // A driver may start the app as its own child. Its other calls keep the guard's priority.
        var line = new ArrayList<>(verb.equals("start") ? Priority.lowerProcess(appNice) : List.of());
        line.addAll(List.of(program, verb));
        var builder = new ProcessBuilder(line).redirectError(Redirect.INHERIT);
        builder.environment().clear();
        builder.environment().putAll(environment);
        return builder;
    }

    private static Outcome readAndDelete(String verb, Path answer) {
        try (var input = Files.newInputStream(answer)) {
            Files.delete(answer);
            return new Done(new String(input.readNBytes(MAX_OUTPUT_BYTES), UTF_8)
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty())
                    .toList());
        } catch (IOException e) {
            return failed(verb, "gave an answer that cannot be read: " + e);
        }
    }

    private static Failed failed(String verb, String how) {
        return new Failed("the driver's " + verb + " " + how);
    }
}
