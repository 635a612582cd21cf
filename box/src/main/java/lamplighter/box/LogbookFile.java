package lamplighter.box;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import lamplighter.node.BootClock;
import lamplighter.node.LatestWriter;
import lamplighter.protocol.agent.lease.Logbook;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.LocalTick;

/** A box's {@link Logbook}, in its data folder. Whatever cannot be read proves nothing, and leaves the seal to a warden. */
final class LogbookFile implements Logbook {
    /** One sector, written in place, so that a sync needs no commit of the file system's journal. A torn one fails its checksum. */
    private static final int SIZE = 512;

    /** The unit of times in /proc, on every Linux. */
    private static final Duration JIFFY = Duration.ofMillis(10);

    private final Path file;
    private final Boot boot;
    private final Optional<Found> found;
    private final LatestWriter writer;

    /** @param root where /proc and /sys are */
    LogbookFile(Path data, Path root) {
        file = data.resolve("last-beat.json");
        // A time namespace has the kernel's boot id, and a clock of its own.
        boot = new Boot(
                text(root.resolve("proc/sys/kernel/random/boot_id"))
                        .map(id -> id + " "
                                + text(root.resolve("proc/self/timens_offsets"))
                                        .orElse("")
                                        .hashCode())
                        .orElseGet(() -> UUID.randomUUID().toString()),
                text(root.resolve("sys/class/dmi/id/product_uuid")).orElse(null));
        found = read(bootBegan(root));
        writer = new LatestWriter("logbook", file, "after a power cut this box will wait for a warden");
    }

    @Override
    public Optional<Found> found() {
        return found;
    }

    @Override
    public void landed(String incarnation, long sequence, LocalTick by) {
        writer.submit(() -> {
            byte[] json = Json.encode(new Entry(incarnation, sequence, boot, by));
            byte[] sector = Arrays.copyOf(json, Math.max(SIZE, json.length));
            Arrays.fill(sector, json.length, sector.length, (byte) ' ');
            try (var channel = FileChannel.open(file, CREATE, WRITE)) {
                channel.write(ByteBuffer.wrap(sector));
                if (boot.hardware() != null) { // Otherwise no later boot has any use for it.
                    channel.force(false);
                }
            }
        });
    }

    private Optional<Found> read(LocalTick bootBegan) {
        try {
            Optional<Entry> entry = Json.decode(Files.readAllBytes(file), Entry.class);
            Duration age =
                    Duration.between(((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant(), Instant.now());
            return entry.map(
                    last -> new Found(last, boot, bootBegan, BootClock.now().minus(age)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** When the first process started. A container may have a boot id of its own, and the clock of a kernel that is far older. */
    private static LocalTick bootBegan(Path root) {
        return text(root.resolve("proc/1/stat"))
                .map(stat ->
                        Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[19]))
                // A sandbox may say 0 of every process. In a time namespace, a start before the clock's 0 shows as a
                // huge number.
                .filter(started -> started > 0 && started < Long.MAX_VALUE / JIFFY.toNanos())
                .map(started -> new LocalTick(JIFFY.multipliedBy(started + 1).toNanos()))
                .orElseGet(BootClock::now);
    }

    private static Optional<String> text(Path path) {
        try {
            return Optional.of(Files.readString(path).strip()).filter(text -> !text.isEmpty());
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
