package lamplighter.drill.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.BadInput;
import lamplighter.drill.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Boxes that run each app from an image of its own, with production's flags. Each has a core that no other box has. */
public final class ContainerBoxes implements AutoCloseable {
    private final Scenario.Containers containers;
    private final Path images;
    private final @Nullable Services services;
    private final MachineCgroups cgroups = new MachineCgroups();
    private final List<Integer> cores = allowedCores();
    private final Map<String, List<String>> prefixes = new HashMap<>();

    ContainerBoxes(Scenario.Containers containers, Fleet fleet, Path work) throws IOException, InterruptedException {
        this.containers = containers;
        services = containers.registry() ? fleet.startServices() : null;
        images = work.resolve("images");
    }

    /** @throws BadInput if this machine cannot run such a fleet */
    public static void requireRoom(Layout layout) {
        int cores =
                Runtime.getRuntime().availableProcessors() - layout.scenario().edgeCores();
        if (!Fleet.IS_ROOT || layout.mostBoxes() > cores) {
            throw new BadInput("containers need root, and a core for each of the %d boxes; there are %d"
                    .formatted(layout.mostBoxes(), cores));
        }
        TestNetwork.require();
    }

    List<String> buildCommand(List<String> apps) {
        var command =
                new ArrayList<>(List.of(containers.images().toAbsolutePath().toString()));
        if (services != null) {
            command.addAll(services.addresses());
        }
        command.addAll(containers.arguments());
        command.add(images.toString());
        command.addAll(apps);
        return command;
    }

    /** Makes room for one more box, and returns its flags. */
    synchronized List<String> add(String box) throws IOException {
        prefixes.put(box, cgroups.add(box, cores.reversed().get(prefixes.size()), boxBytes()));
        var flags = new ArrayList<>(List.of("--app-runtime=runc", "--app-image-dir=" + images.toAbsolutePath()));
        if (services != null) {
            flags.add(services.boxFlag());
        }
        if (containers.idleTimeoutS() != 0) {
            flags.add("--idle-timeout=" + containers.idleTimeoutS() + "s");
        }
        return flags;
    }

    /** Each app's keys, once its image has been built. */
    public Definitions definitions() throws IOException {
        return Definitions.read(images.resolve("definitions.json"));
    }

    public void freezeRegistry() {
        Objects.requireNonNull(services).freezeRegistry();
    }

    /** What to put before the box's command line. */
    synchronized List<String> prefixOf(String box) {
        return Objects.requireNonNull(prefixes.get(box));
    }

    synchronized Note.BoxLoads loads() throws IOException {
        var loads = new TreeMap<String, Note.BoxLoad>();
        for (String box : prefixes.keySet()) {
            loads.put(box, new Note.BoxLoad((double) cgroups.memoryOf(box) / boxBytes(), cgroups.cpuOf(box)));
        }
        return new Note.BoxLoads(Time.now(), loads, MachineCgroups.memoryKills());
    }

    /** The processes of a frozen box that its fault has missed. */
    List<ProcessHandle> straysOf(Machine box) {
        return cgroups.processesOf(box.name()).stream()
                .filter(process -> !box.hasFrozen(process))
                .toList();
    }

    private long boxBytes() {
        return (long) containers.boxMib() << 20;
    }

    private static List<Integer> allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.replaceAll("[^-,0-9]", "").split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    @Override
    public void close() throws IOException {
        if (services != null) {
            services.close();
        }
        cgroups.close();
    }
}
