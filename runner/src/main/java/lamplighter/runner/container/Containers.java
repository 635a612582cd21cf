package lamplighter.runner.container;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.image.FetchQueue;
import lamplighter.runner.image.Image;
import lamplighter.runner.image.Images;
import lamplighter.runner.network.Router;
import lamplighter.runner.network.Sweeper;
import lamplighter.runner.run.DiskWork;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunKind;
import lamplighter.runner.run.RunSpec;

/**
 * Starts each run from an image, in a {@link Sandbox}. The runtime stays in the foreground, so to the guard a container
 * is a command like any other: its cgroup freezes and kills it, and nothing of it outlasts its processes.
 */
final class Containers implements RunKind {
    private static final System.Logger LOG = System.getLogger(Containers.class.getName());

    private static final int DISK_LOOK_SECONDS = 5;

    private final ContainerSettings settings;
    private final Images images;
    private final DiskWatch diskWatch;
    private final Router router;
    private final Sweeper sweeper;
    private final Sandboxes sandboxes;
    private final RuntimeConfig config;

    Containers(ContainerSettings settings, Enclosures enclosures, Scheduler thread) throws IOException {
        this.settings = settings;
        config = new RuntimeConfig();
        diskWatch = new DiskWatch(Path.of(settings.imageFolder()), thread, workers("disk-watch", 1));
        var fetchers = workers("images", FetchQueue.THREADS);
        images = new Images(
                Path.of(settings.imageFolder()),
                settings.allowedFolders().stream().map(Path::of).toList(),
                enclosures::toolFor,
                thread,
                fetchers);
        var _ = workers("disk", 1).scheduleWithFixedDelay(this::tendImages, 0, DISK_LOOK_SECONDS, SECONDS);
        sweeper = new Sweeper(settings.redialsFolder());
        router = new Router(settings.firewall(), settings.redialsFolder());
        sandboxes =
                new Sandboxes(settings, enclosures, router, thread, workers("sandboxes", Sandboxes.MOST_MADE_AT_ONCE));
    }

    @Override
    public Optional<String> objectionTo(RunSpec spec) {
        return Optional.empty();
    }

    @Override
    public void start(LiveRun live) {
        withImage(live, true, image -> {
            live.heldBack(false);
            sandboxes.give(live, sandbox -> launch(live, image, sandbox));
        });
    }

    @Override
    public void prepare(LiveRun live, Runnable then) {
        withImage(live, true, _ -> {
            if (live.run().urgency() != Urgency.STANDING) {
                sandboxes.expect();
            }
            then.run();
        });
    }

    @Override
    public void keepImages(List<String> digests) {
        images.keep(digests);
    }

    @Override
    public void lookUpTag(LiveRun live) {
        images.lookUp(
                specOf(live).image(),
                found -> {
                    live.imageIs(found.digest(), found.volumes());
                    live.ended(Ending.exited(0));
                },
                missing -> live.ended(Ending.unavailable(missing.why())));
    }

    @Override
    public void lookForImage(LiveRun live) {
        withImage(live, false, _ -> live.ended(Ending.exited(0)));
    }

    @Override
    public void startIsOver() {
        sandboxes.refill();
    }

    @Override
    public void incarnationBegan() {
        sandboxes.begin();
    }

    @Override
    public void setFrozen(boolean isFrozen) {
        router.setFrozen(isFrozen);
    }

    @Override
    public void endSessions() {
        router.endSessions();
    }

    @Override
    public void close() {
        sandboxes.close();
        router.cutAll();
    }

    @Override
    public void guardExits() {
        router.close();
        sweeper.dismiss();
    }

    @Override
    public boolean givesOwnNetworks() {
        return true;
    }

    private ContainerSpec specOf(LiveRun live) {
        return settings.defaults()
                .with(live.run().spec())
                .forApp(live.run().app(), live.run().appId());
    }

    private void withImage(LiveRun live, boolean mayFetch, Consumer<Image> then) {
        String reference = specOf(live).image();
        if (reference.isEmpty()) {
            live.ended(Ending.unavailable("its definition names no image, and this box has no --app-image"));
            return;
        }
        RunSpec own = live.run().spec();
        String app = live.run().appId();
        // A run with no digest asks for itself, since a version's number comes again after a restore.
        String asker = own.digest() == null ? app + "/" + live.run().id() : app;
        // The box's own reference is no part of a version, so a new version keeps its pin.
        var name = own.image() != null
                ? new Images.Name(reference, true, asker, own.digest())
                : new Images.Name(
                        reference, false, reference.equals(settings.defaults().image()) ? "" : app, null);
        diskWatch.add(live);
        images.hold(
                name, live.run().urgency(), mayFetch, () -> !live.isEnding(), () -> live.heldBack(true), outcome -> {
                    diskWatch.remove(live);
                    switch (outcome) {
                        case Images.Missing(String why)
                        when live.isEnding() ->
                            LOG.log(WARNING, "app " + live.run().app() + ": " + why);
                        case Images.Missing(String why) -> live.ended(Ending.unavailable(why));
                        case Images.Held held
                        when live.isEnding() -> held.release().run();
                        case Images.Held held -> {
                            live.whenGone(held.release());
                            if (held.digest() != null) {
                                live.imageIs(held.digest(), held.image().volumes());
                            }
                            then.accept(held.image());
                        }
                    }
                });
    }

    private void launch(LiveRun live, Image image, Sandbox sandbox) {
        ContainerSpec spec = specOf(live);
        Run run = live.run();
        List<String> folders =
                live.volume().map(volume -> volume.wanted().folders()).orElse(List.of());
        DiskWork.Work<String> load = () -> {
            sandbox.load(image.files(), spec.limits(), config.of(run, spec, image, folders));
            return "127.0.0.1:" + RuntimeConfig.portOf(run, image) + "@" + sandbox.network();
        };
        live.afterDisk(
                load,
                address -> sandbox.mountVolume(live, image.user(), () -> {
                    // Or a quick app could ask for its state before the state API listens in its namespace.
                    live.whenReached(() -> {
                        sandbox.run();
                        live.rankOnce(sandbox::runtimeIsDone);
                    });
                    live.started(address, () -> {
                        sandbox.holdInit();
                        live.terminate(image.stopSignal());
                    });
                    live.endWhenOutOfMemory();
                }));
    }

    private void tendImages() {
        try {
            images.tend();
        } catch (IOException | RuntimeException e) { // Or they would never be tended again.
            LOG.log(WARNING, "the images on the disk could not be tended: " + e.getMessage());
        }
    }

    private static ScheduledThreadPoolExecutor workers(String name, int most) {
        var pool = new ScheduledThreadPoolExecutor(
                most, Thread.ofPlatform().daemon().name(name).factory());
        pool.setKeepAliveTime(60, SECONDS);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
