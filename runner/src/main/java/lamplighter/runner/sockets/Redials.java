package lamplighter.runner.sockets;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;

/** Tries each {@link Redial} until it is over. An empty file names it meanwhile, for the box's next guard. No caller waits for the disk. */
public final class Redials implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Redials.class.getName());
    private static final int GAP_SECONDS = 2;

    /** Each takes a descriptor. Further connections get one try, whose answer the kernel resets by itself. */
    private static final int MOST = 1000;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("redials").factory());
    private final Map<String, Redial> byEnds = new HashMap<>();
    private final Path folder;
    private volatile Instant patientUntil = Instant.MIN;

    public Redials(Path folder) {
        this.folder = folder;
        var _ = thread.scheduleWithFixedDelay(this::tryAll, GAP_SECONDS, GAP_SECONDS, SECONDS);
    }

    /** The first try is made at once, since this process may be about to end. */
    public void add(InetSocketAddress address, InetSocketAddress peer) {
        var redial = new Redial(address, peer);
        thread.execute(() -> {
            try {
                if (byEnds.size() >= MOST) {
                    new Dial(address, peer).hangUp();
                }
                if (!take(redial)) {
                    return;
                }
                if (!redial.tryAgain(patientUntil)) {
                    byEnds.remove(redial.ends());
                } else {
                    var _ = folder.toFile().mkdir();
                    Files.createFile(folder.resolve(redial.name()));
                }
            } catch (IOException e) {
                LOG.log(WARNING, "a restart would forget to end a dead app's connection: " + e);
            }
        });
    }

    /** While the box may be cut off, no redial's time runs out. Afterwards each has its whole time again. */
    public synchronized void setPatient(boolean isPatient) {
        if (isPatient) {
            patientUntil = Instant.MAX;
        } else if (patientUntil.equals(Instant.MAX)) {
            patientUntil = Instant.now().plus(Redial.PATIENCE);
        }
    }

    private boolean take(Redial redial) {
        return byEnds.size() < MOST && byEnds.putIfAbsent(redial.ends(), redial) == null;
    }

    private void tryAll() {
        // Each time, since the last guard may still have been ending as this one began.
        names().flatMap(name -> Redial.named(name).stream()).forEach(this::take);
        byEnds.values().removeIf(redial -> {
            boolean isOver = !redial.tryAgain(patientUntil);
            var _ = isOver && folder.resolve(redial.name()).toFile().delete();
            return isOver;
        });
    }

    /** Returns once no file names one, or their time is up. */
    public void awaitAll() throws InterruptedException {
        Instant end = Instant.now().plus(Redial.PATIENCE);
        do {
            SECONDS.sleep(GAP_SECONDS);
        } while (names().findAny().isPresent() && Instant.now().isBefore(end));
    }

    private Stream<String> names() {
        return Stream.ofNullable(folder.toFile().list()).flatMap(Stream::of);
    }

    /** Gives the disk a moment. */
    @Override
    public void close() {
        thread.execute(() -> byEnds.values().forEach(Redial::hangUp));
        thread.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(thread, Duration.ofSeconds(GAP_SECONDS));
    }
}
