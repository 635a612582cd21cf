package lamplighter.runner.guard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.apps.AppGuard.Sender;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.link.PastStays;

/** The agent's end of the output that its guard keeps. It knows which apps have run here and left. It lives on the scheduler's thread. */
public final class OutputLink {
    /** A guard keeps the lines of about as many. */
    private static final int MOST_REMEMBERED = 4096;

    private static final String RETIRED = "another agent has the guard";

    private final Consumer<ToGuard> guard;
    private final BooleanSupplier guardKeepsOutput;
    private final Scheduler scheduler;
    private final Map<String, CompletableFuture<OutputPage>> questions = new HashMap<>();
    private final SequencedMap<AppId, Ran> present = new LinkedHashMap<>();
    private boolean isRetired;
    private volatile Consumer<List<PastStays.Stay>> onLeaving = _ -> {};

    /** Under its own lock. */
    private final PastStays past = new PastStays();

    record Ran(int slot, PastStays.Stay stay) {}

    /** As an agent passes it to its successor. It is a stored format. */
    record Saved(List<Ran> present, List<PastStays.Stay> past) {}

    OutputLink(Consumer<ToGuard> guard, BooleanSupplier guardKeepsOutput, Scheduler scheduler) {
        this.guard = guard;
        this.guardKeepsOutput = guardKeepsOutput;
        this.scheduler = scheduler;
    }

    /** From any thread. It fails if the guard gives no answer in time. */
    public CompletableFuture<OutputPage> read(OutputQuery query) {
        return read(query, guard);
    }

    /** Reads the lines of a guard that gives way. Completes with what to tell the next. */
    CompletableFuture<List<ToGuard>> copyFrom(Consumer<ToGuard> last) {
        var apps = new LinkedHashSet<>(present.sequencedKeySet().reversed());
        pastStays().reversed().forEach(stay -> apps.add(stay.app()));
        return new OutputCopy(apps, query -> read(query, last), scheduler).run();
    }

    private CompletableFuture<OutputPage> read(OutputQuery query, Consumer<ToGuard> asked) {
        var page = new CompletableFuture<OutputPage>().orTimeout(OutputQuery.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        // Not a count: the answer to an earlier agent's question would go to another app's reader.
        String id = UUID.randomUUID().toString();
        scheduler.execute(() -> {
            if (isRetired) {
                page.completeExceptionally(new IOException(RETIRED));
            } else if (guardKeepsOutput.getAsBoolean()) {
                questions.put(id, page);
                var _ = page.whenCompleteAsync((_, _) -> questions.remove(id), scheduler);
                asked.accept(new ToGuard.ReadOutput(id, query));
            } else {
                page.complete(OutputPage.refused("has a guard of 0.6.1, which keeps no output; restart the box"));
            }
        });
        return page;
    }

    void received(ToAgent.Output answer) {
        CompletableFuture<OutputPage> page = questions.get(answer.question());
        if (page != null) {
            page.complete(answer.page());
        }
    }

    /** A run of the app has begun, and may act. */
    public void runs(AppId app, int slot, long generation) {
        present.putLast(app, new Ran(slot, new PastStays.Stay(app, generation)));
        if (present.size() > MOST_REMEMBERED) {
            present.pollFirstEntry();
        }
    }

    /** The box has given the chosen up, and their runs are gone. */
    void left(Predicate<Sender> chosen) {
        var stays = new ArrayList<PastStays.Stay>();
        present.values()
                .removeIf(ran -> chosen.test(new Sender(ran.slot(), ran.stay().app())) && stays.add(ran.stay()));
        if (!stays.isEmpty() && guardKeepsOutput.getAsBoolean()) {
            guard.accept(
                    new ToGuard.Left(stays.stream().map(PastStays.Stay::app).toList()));
            synchronized (past) {
                past.addAll(stays);
            }
            onLeaving.accept(stays);
        }
    }

    /** From any thread. */
    public List<PastStays.Stay> pastStays() {
        synchronized (past) {
            return past.all();
        }
    }

    /** The listener hears of each stay once it is among the {@link #pastStays}. */
    public void whenLeaving(Consumer<List<PastStays.Stay>> listener) {
        onLeaving = listener;
    }

    /** The guard's answers go to another agent now. Questions fail at once, so that their edges ask that one. */
    void retire() {
        isRetired = true;
        List.copyOf(questions.values()).forEach(page -> page.completeExceptionally(new IOException(RETIRED)));
    }

    Saved save() {
        return new Saved(List.copyOf(present.values()), pastStays());
    }

    void restore(Saved saved) {
        saved.present().forEach(ran -> present.put(ran.stay().app(), ran));
        synchronized (past) {
            past.addAll(saved.past());
        }
        onLeaving.accept(saved.past());
    }
}
