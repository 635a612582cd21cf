package lamplighter.box.apps;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lamplighter.apps.AppRequest;
import lamplighter.apps.AppRun;
import lamplighter.apps.Keeper;
import lamplighter.apps.LoadedVolume;
import lamplighter.apps.RunTenure;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.RunListener;
import lamplighter.runner.sockets.HeldSockets;
import lamplighter.runner.sockets.UnreadBytes;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/** An {@link AppRun} that a {@link Launcher} has started, and that serves HTTP at an address of its own. */
public final class HttpRun implements AppRun, RunListener {
    /** What an app is left for reading a request before it may be frozen. */
    private static final Duration TIME_TO_READ = Duration.ofMillis(250);

    /** Tells a run that its generation has risen since its environment said it. */
    private static final String GENERATION_HEADER = "Lamplighter-Generation";

    /** An app that only pushes on a WebSocket never reads this much. Where the box knows no better, any more may be a message. */
    private static final int A_CLOSE_FRAME = 8;

    private final Launcher launcher;
    private final @Nullable LoadedVolume volume;
    private final EventLoop loop;
    private final AppRun.Listener listener;
    private final ChunkedUploads uploads;
    private final Execs execs = new Execs();

    /** Null until an early run is adopted. */
    private @Nullable RunTenure tenure;

    private int id;
    private String address = "";
    private @Nullable RunFate fate;
    private @Nullable Upstream upstream;
    private @Nullable UnreadBytes ofAll;
    private @Nullable HeldSockets webSockets;
    private boolean hasListened;
    private boolean reuses;
    private final Set<Symptoms.Kind> shown = EnumSet.noneOf(Symptoms.Kind.class);
    private long runsUntil = System.nanoTime();
    private boolean gone;
    private @Nullable RunUsage inTheEnd;

    private HttpRun(
            Launcher launcher,
            @Nullable RunTenure tenure,
            @Nullable LoadedVolume volume,
            EventLoop loop,
            AppRun.Listener listener,
            ChunkedUploads uploads) {
        this.launcher = launcher;
        this.tenure = tenure;
        this.volume = volume;
        this.loop = loop;
        this.listener = listener;
        this.uploads = uploads;
    }

    /** @param uploads where bodies that come in chunks wait; null if every run is known to read chunks */
    public static AppRun.Starter startedBy(Launcher launcher, TrafficThread traffic, @Nullable Path uploads) {
        return new AppRun.Starter() {
            @Override
            public boolean takesTime() {
                return true;
            }

            @Override
            public boolean haveSameSecrets(AppId app, Definition one, Definition other) {
                return launcher.haveSameSecrets(app, one, other);
            }

            @Override
            public void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
                launcher.lookUpImage(app, definition, answer);
            }

            @Override
            public boolean fetchesDefaultImage() {
                return launcher.fetchesDefaultImage();
            }

            @Override
            public boolean canShutOff() {
                return launcher.canShutOff();
            }

            @Override
            public @Nullable Keeper keeper() {
                return launcher.keeper();
            }

            @Override
            public int mostAwake() {
                return launcher.mostAwake();
            }

            @Override
            public @Nullable AppRun start(RunTenure tenure, AppRun.Listener listener) {
                var run = new HttpRun(
                        launcher, tenure, tenure.volume(), traffic.loop(), listener, new ChunkedUploads(uploads));
                return run.launchedAs(launcher.launch(tenure, run));
            }

            @Override
            public boolean canStartEarly() {
                return launcher.canLaunchEarly();
            }

            @Override
            public @Nullable AppRun startEarly(Notice notice, @Nullable LoadedVolume volume, AppRun.Listener listener) {
                var run = new HttpRun(launcher, null, volume, traffic.loop(), listener, new ChunkedUploads(uploads));
                return run.launchedAs(launcher.launchEarly(notice, volume, run));
            }
        };
    }

    private @Nullable HttpRun launchedAs(OptionalInt launched) {
        if (launched.isEmpty()) {
            return null;
        }
        id = launched.getAsInt();
        webSockets = launcher.webSocketsOf(id);
        fate = new RunFate(launcher, id);
        return this;
    }

    @Override
    public void adopt(RunTenure own, Runnable then) {
        tenure = own;
        launcher.adopt(id, own, then);
    }

    private RunTenure tenure() {
        return requireNonNull(tenure);
    }

    private void showed(Symptoms.Kind kind) {
        if (tenure != null) {
            tenure.showed(kind);
        }
    }

    @Override
    public void heldBack(int run, boolean isHeld) {
        listener.heldBack(isHeld);
    }

    @Override
    public void started(int run, String address) {
        this.address = address;
        Upstream.Check own = launcher.checkFor(id, address);
        upstream = Upstream.app(
                Integer.toString(id), address, (client, verdict) -> check(own, client, verdict), new Upstream.Reuse() {
                    @Override
                    public boolean isAllowed() {
                        return mayReuse();
                    }

                    @Override
                    public void strayBytesCame() {
                        showed(Symptoms.Kind.STRAY_BYTES);
                    }
                });
        listener.started();
    }

    /** A request may wait long for its connection, and the port pass to another program meanwhile. */
    private void check(Upstream.@Nullable Check own, InetSocketAddress client, Consumer<Boolean> verdict) {
        if (own == null || gone) {
            verdict.accept(!gone && launcher.listenerIsUnchanged(id));
        } else {
            own.run(client, verdict);
        }
    }

    /** Not if the run may be frozen before it reads: at a thaw, a server's idle timer fires first. */
    private boolean mayReuse() {
        return reuses && !tenure().hasStrayed() && System.nanoTime() - runsUntil < 0;
    }

    @Override
    public void gone(int run, Ending ending) {
        gone = true;
        if (ending.cpuNanos() != null) {
            inTheEnd = new RunUsage(Duration.ofNanos(ending.cpuNanos()), Duration.ZERO, 0);
        }
        execs.runIsGone();
        if (Boolean.TRUE.equals(ending.outstayed())) {
            showed(Symptoms.Kind.KILLED_STOP);
        }
        requireNonNull(fate).ended(ending.kind() == Ending.Kind.CLEAN && !ending.leftProcesses());
        AppRun.Exit exit = switch (ending.kind()) {
            case CLEAN -> AppRun.Exit.CLEAN;
            case INTERRUPTED -> AppRun.Exit.INTERRUPTED;
            case UNAVAILABLE -> AppRun.Exit.UNAVAILABLE;
            case OTHER -> AppRun.Exit.OTHER;
        };
        listener.gone(exit, ending.why());
    }

    @Override
    public void dial(Consumer<Boolean> listens) {
        var dial = Sockets.dial(loop, requireNonNull(upstream).address());
        dial.addListener(_ -> {
            if (dial.isSuccess()) {
                Sockets.closeNow(dial.getNow());
            }
            if (dial.isSuccess() || (hasListened && dial.cause() instanceof ConnectTimeoutException)) {
                launcher.confirmListener(id, isTheRun -> {
                    hasListened |= isTheRun;
                    listens.accept(isTheRun);
                });
            } else {
                listens.accept(false);
            }
        });
    }

    @Override
    public String whereItListens() {
        return address.contains("@") && !gone ? launcher.wrongPortOf(id, address) : "";
    }

    /** A kept connection was {@linkplain #check checked} as it was made, and cannot pass to whoever takes the port. */
    @Override
    public boolean stillListens() {
        return !gone && (reuses || launcher.listenerIsUnchanged(id));
    }

    @Override
    public boolean wasKilled() {
        return requireNonNull(fate).wasKilled();
    }

    @Override
    public void serve(AppRequest admitted) {
        var request = (AdmittedRequest) admitted;
        Upstream app = requireNonNull(upstream);
        if (request.isExec()) {
            execs.serve(request, launcher.execPlaceOf(id, address), requireNonNull(fate));
        } else if (request.exchange().lacksLength() && !uploads.mayStream()) {
            request.prepareBody(uploads, app);
        } else {
            runsUntil = System.nanoTime()
                    + request.leaseLeft()
                            .minus(Lease.FREEZE_LEAD)
                            .minus(TIME_TO_READ)
                            .toNanos();
            if (tenure().generation() > tenure().firstGeneration()) {
                request.exchange().request().headers().set(GENERATION_HEADER, tenure().generation());
            }
            request.forward(app, launcher.keyFor(id), requireNonNull(fate), webSockets, this::showedOnce);
        }
    }

    private void showedOnce(Symptoms.Kind kind) {
        if (shown.add(kind)) {
            showed(kind);
        }
    }

    @Override
    public Timer probe(String path, @Nullable AppRequest like, IntConsumer answered) {
        return HttpProbe.status(
                loop, requireNonNull(upstream), launcher.keyFor(id), path, (AdmittedRequest) like, answered);
    }

    /** Requests that end together share one listing. */
    @Override
    public LongSupplier unreadBytes(@Nullable AppRequest request) {
        // An inherited run learns it only later.
        Supplier<String> address = () -> requireNonNull(upstream).address();
        if (request instanceof AdmittedRequest own) {
            // On a kept connection, the answer may be to an earlier request.
            long spare = own.exchange().bytesSinceMessage().orElse(reuses ? 0 : Long.MAX_VALUE);
            return new UnreadBytes(address, spare, own.exchange().sentFrom()).among(webSockets, own.webSocket());
        }
        if (ofAll == null || ofAll.hasItsConnections()) {
            ofAll = new UnreadBytes(address, A_CLOSE_FRAME, null).among(webSockets, 0);
        }
        return ofAll;
    }

    @Override
    public void reuseConnections() {
        reuses = true;
        tenure().readState(_ -> {}); // An inherited run has yet to learn whether its version has strayed.
    }

    @Override
    public RunUsage usage() {
        if (inTheEnd != null) {
            return inTheEnd;
        }
        RunUsage own = launcher.usage(id);
        return volume == null || own.equals(RunUsage.UNKNOWN)
                ? own
                : new RunUsage(own.cpu(), own.waitedForCore(), own.memoryBytes() + volume.memoryBytes());
    }

    @Override
    public void startIsOver() {
        launcher.startIsOver(id);
    }

    @Override
    public void stop() {
        launcher.stop(id);
    }

    @Override
    public void kill() {
        launcher.kill(id);
    }
}
