package lamplighter.box.apps;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;

/** Slot 1 at generation 5, and the gate in front of it. The test decides on the lease and on each commit. */
public final class FakeTenure implements Tenure {
    final Set<Symptoms.Kind> symptoms = ConcurrentHashMap.newKeySet();
    volatile boolean open = true;
    volatile boolean leaseRunning = true;
    volatile boolean saving;
    volatile boolean stuck;

    /** If set, it is run in place of each answer to a read. */
    public volatile Runnable whenReadHangs;

    final List<String> movesAskedFor = new CopyOnWriteArrayList<>();

    private final Map<AppRef, FakeApp> apps = new ConcurrentHashMap<>();
    private final BlockingQueue<Consumer<AppTenure.Commit>> commits = new LinkedBlockingQueue<>();

    /** Waits for a commit, and returns the means to settle it. */
    Consumer<AppTenure.Commit> nextCommit() throws InterruptedException {
        return commits.poll(30, TimeUnit.SECONDS);
    }

    @Override
    public BindingVersion version() {
        return new BindingVersion(generation(), 1);
    }

    @Override
    public int slot() {
        return 1;
    }

    @Override
    public long generation() {
        return 5;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public OptionalLong generationOf(AppRow app, long catalog) {
        throw new UnsupportedOperationException();
    }

    public static AppRef ref(String name) {
        return new AppRef(new AppId("%032x".formatted(name.hashCode())), name);
    }

    /** What an edge sends in {@code Lamplighter-Route}. */
    static String route(String name, long generation, String hostname) {
        return "1 5 %d 1 %s %s %s".formatted(generation, ref(name).id(), name, hostname);
    }

    FakeApp app(String name) {
        return apps.computeIfAbsent(ref(name), FakeApp::new);
    }

    public RunTenure run(String name) {
        return run(name, Definition.NONE);
    }

    public RunTenure run(String name, Definition definition) {
        return new RunTenure(app(name), new AppTenure.State.Known(null, definition));
    }

    final class FakeApp implements AppTenure {
        volatile State state = new State.Known(null);
        volatile boolean admits = true;
        private volatile long generation = 5;
        private final AtomicInteger unsettled = new AtomicInteger();
        private final AppRef ref;

        FakeApp(AppRef ref) {
            this.ref = ref;
        }

        @Override
        public void showed(long version, Symptoms.Kind kind) {
            symptoms.add(kind);
        }

        @Override
        public AppRef app() {
            return ref;
        }

        @Override
        public Tenure tenure() {
            return FakeTenure.this;
        }

        @Override
        public long generation() {
            return generation;
        }

        @Override
        public boolean isOpen() {
            return open && admits;
        }

        @Override
        public void readState(Consumer<State> reply) {
            if (whenReadHangs == null) {
                reply.accept(state);
            } else {
                whenReadHangs.run();
            }
        }

        @Override
        public void commit(byte[] bytes, Consumer<Commit> outcome) {
            unsettled.incrementAndGet();
            commits.add(result -> {
                if (result == Commit.SAVED) {
                    state = new State.Known(bytes);
                }
                unsettled.decrementAndGet();
                outcome.accept(result);
            });
        }

        @Override
        public boolean isSaving() {
            return saving || unsettled.get() > 0;
        }

        @Override
        public boolean isStuckSaving(Duration span) {
            return stuck;
        }

        @Override
        public List<String> failedOn() {
            return List.of();
        }

        @Override
        public void foundNoRoom() {
            cannotStart(0, Duration.ZERO, "its box is full of apps in use", false);
        }

        @Override
        public void cannotStart(long version, Duration took, String why, boolean lacksImage) {
            movesAskedFor.add(ref + ": " + why);
        }

        @Override
        public void started(long version) {}

        @Override
        public void forget() {
            apps.remove(ref);
        }
    }

    Gate gate() {
        return new Gate() {
            @Override
            public Admission admit(Route route) {
                if (!leaseRunning) {
                    return new Refused(Refusal.LEASE_LAPSED);
                }
                FakeApp app = apps.computeIfAbsent(route.app(), FakeApp::new);
                app.generation = route.generation();
                return route.slotGeneration() == generation() ? new Admitted(app) : new Refused(Refusal.NOT_OWNER);
            }

            @Override
            public boolean mayReply(Tenure tenure) {
                return leaseRunning;
            }

            @Override
            public boolean leaseRunning() {
                return leaseRunning;
            }

            @Override
            public Duration leaseLeft() {
                return Duration.ofSeconds(leaseRunning ? 1 : 0);
            }

            @Override
            public List<Tenure> tenures() {
                return List.of(FakeTenure.this);
            }
        };
    }
}
