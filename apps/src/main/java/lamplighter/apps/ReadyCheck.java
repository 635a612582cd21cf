package lamplighter.apps;

import java.time.Duration;
import java.util.function.IntConsumer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import org.jspecify.annotations.Nullable;

/** Asks one run whether it is ready, at the path that its app has for that. One question is open at a time. */
final class ReadyCheck {
    /** Stands for a status. */
    static final int SILENT = -1;

    /** For an answer, and again for a run that was ready to become so once more. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration GAP = Duration.ofSeconds(5);

    private final AppRun run;
    private final String path;
    private final Scheduler traffic;
    private Timer probe = Timer.NONE;
    private Timer silence = Timer.NONE;
    private @Nullable LocalTick answeredAt;
    private int status = SILENT;

    ReadyCheck(AppRun run, String path, Scheduler traffic) {
        this.run = run;
        this.path = path;
        this.traffic = traffic;
    }

    static boolean isReady(int status) {
        return status / 100 == 2;
    }

    boolean isDue() {
        return answeredAt != null && !traffic.now().isBefore(answeredAt.plus(GAP));
    }

    void ask(IntConsumer then) {
        cancel();
        answeredAt = null;
        IntConsumer answered = said -> {
            cancel();
            status = said;
            answeredAt = traffic.now();
            then.accept(said);
        };
        silence = traffic.after(PATIENCE, () -> answered.accept(SILENT));
        probe = run.probe(path, null, answered);
    }

    void cancel() {
        probe.cancel();
        silence.cancel();
    }

    /** What it last said. The path may hold a token, and this goes into logs and events. */
    String complaint() {
        return status > 0 ? "answered " + status + " at its ready-path" : "did not answer at its ready-path";
    }
}
