package lamplighter.volume;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the head with a new token. Every earlier owner's put expects an older version, so from then on none can land, and
 * whatever had landed is in the head that was rewritten. The manifest's base is fetched meanwhile.
 *
 * <p>A head with a {@linkplain Head#checkpoint checkpoint} is first taken back to that, by an edit like an operator's restore.
 */
final class Opening {
    private final VolumeStore store;
    private final Scope scope;
    private final VolumeStore scoped;
    private final long generation;
    private final @Nullable String incarnation;
    private final @Nullable View seen;
    private final BooleanSupplier leaseRunning;
    private final Consumer<OpenResult> reply;

    Opening(
            VolumeStore store,
            long generation,
            @Nullable String incarnation,
            @Nullable View seen,
            BooleanSupplier leaseRunning,
            Consumer<OpenResult> reply) {
        this.store = store;
        this.generation = generation;
        this.incarnation = incarnation;
        this.seen = seen;
        this.leaseRunning = leaseRunning;
        this.reply = reply;
        scope = new Scope(store.context());
        scoped = new VolumeStore(scope.context(), store.id());
    }

    Scheduler.Timer start(Mark floor) {
        if (seen == null || seen.mark().isBefore(floor)) {
            scoped.read(floor, this::found);
        } else {
            attempt(seen.on(scope.context()));
        }
        return scope::close;
    }

    private void found(ReadResult result) {
        switch (result) {
            case ReadResult.Found(View view) -> attempt(view);
            case ReadResult.Absent() -> attempt(new View(scope.context(), store.id(), Head.NONE, null));
            case Ending.StateLost lost -> finish(lost);
        }
    }

    private void attempt(View view) {
        if (view.head().generation() > generation) {
            finish(new Ending.Superseded("generation %d has opened volume %s, and this is %d"
                    .formatted(view.head().generation(), store.id(), generation)));
        } else if (view.head().checkpoint() != null) {
            takeBack(view, requireNonNull(view.head().snapshot(view.head().checkpoint())));
        } else {
            new Attempt(view).start();
        }
    }

    /** If the last owner confirms its changes first, the edit's put is refused, and they stay. */
    private void takeBack(View view, Snapshot checkpoint) {
        Context context = scope.context();
        var leased = new VolumeStore(context.taking(new WithinLease(context, leaseRunning)), store.id());
        var edit = new VolumeEdit(Retention.undoing(checkpoint.id()), checkpoint.id(), null);
        Consumer<Object> lookAgain = result -> {
            if (result instanceof Ending.StateLost lost) {
                finish(lost);
            } else if (result instanceof SaveResult.Refused(String why)) {
                finish(new Ending.StateLost("volume " + store.id() + " cannot be taken back: " + why));
            } else {
                scoped.read(view.mark(), this::found);
            }
        };
        view.inventory(
                checkpoint,
                before -> {
                    if (Arrays.equals(before.root(), view.root())) {
                        new Attempt(view).start();
                    } else {
                        leased.edit(view, edit, view.savedAt(), lookAgain::accept);
                    }
                },
                lookAgain::accept);
    }

    private void finish(OpenResult result) {
        scope.close();
        reply.accept(result);
    }

    private final class Attempt {
        private final View view;
        private final Head head;
        private ConditionalWrite.@Nullable Landed landed;
        private @Nullable Collection<ObjectId> inBase;
        private @Nullable Ending baseFailure;

        Attempt(View view) {
            this.view = view;
            head = view.head()
                    .openedBy(generation, incarnation, scope.context().random().nextLong());
        }

        void start() {
            Context context = scope.context();
            ConditionalWrite.start(
                    context.taking(new WithinLease(context, leaseRunning)),
                    new Write(store.id().headKey(), view.tag(), head.encode(store.id())),
                    this::settled);
            view.base(
                    objects -> {
                        inBase = objects;
                        finishIfReady();
                    },
                    failure -> {
                        baseFailure = failure instanceof Ending ending
                                ? ending
                                : new Ending.Superseded("volume " + store.id() + " has been opened again");
                        finishIfReady();
                    });
        }

        private void settled(ConditionalWrite.Outcome outcome) {
            switch (outcome) {
                case ConditionalWrite.Landed it -> {
                    landed = it;
                    finishIfReady();
                }
                case ConditionalWrite.Lost lost -> found(scoped.judge(lost.current(), view.mark()));
            }
        }

        private void finishIfReady() {
            if (landed != null && baseFailure != null) {
                finish(baseFailure);
            } else if (landed != null && inBase != null) {
                boolean unchanged = seen != null && Arrays.equals(seen.root(), head.root());
                finish(new OpenResult.Opened(new Volume(store, head, landed, inBase, leaseRunning), unchanged));
            }
        }
    }
}
