package lamplighter.runner.cgroups;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.node.BootClock;
import lamplighter.runner.linux.Counters;

/**
 * One cgroup. It is frozen, killed and watched in the unified hierarchy (v2). A hybrid machine keeps its controllers in
 * hierarchies of their own (v1), so there it has a folder in each of those too.
 *
 * <p>One that is gone counts as frozen and empty: the kernel removes none that has a process, and lets none enter afterwards.
 *
 * @param legacy its other folders, by controller
 */
public record Cgroup(String unified, Map<String, String> legacy) {
    static final List<String> CONTROLLERS = List.of("cpu", "memory", "pids");

    static final int USUAL_WEIGHT = 100;

    /** What v1 calls that. */
    private static final int USUAL_SHARES = 1024;

    /** With a second of {@link BootClock}, it names an empty child that keeps its parent from being removed until then. */
    static final String HELD = "held-until-";

    /** The ids by which the kernel names it and the cgroups beneath it. */
    public Set<Long> ids() {
        return idsOf(tree(Path.of(unified)));
    }

    long id() throws IOException {
        return idOf(Path.of(unified));
    }

    /** Those of its {@link #ids} that have a process. */
    public Set<Long> idsInUse() {
        return idsOf(tree(Path.of(unified)).stream()
                .filter(folder -> !new Cgroup(folder.toString(), Map.of()).isEmpty())
                .toList());
    }

    /** A number for its path, which is another in each cgroup namespace. Unlike an id, it outlasts a restart of a service. */
    public long mark() {
        try {
            String place = Files.readSymbolicLink(Path.of("/proc/self/ns/cgroup")) + " " + unified;
            return Hashing.farmHashFingerprint64().hashUnencodedChars(place).asLong();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** In the unified hierarchy alone. */
    public Cgroup parent() {
        return new Cgroup(unified.substring(0, unified.lastIndexOf('/')), Map.of());
    }

    private static long idOf(Path folder) throws IOException {
        return (Long) Files.getAttribute(folder, "unix:ino");
    }

    private static Set<Long> idsOf(List<Path> folders) {
        Set<Long> ids = new HashSet<>();
        for (Path folder : folders) {
            try {
                ids.add(idOf(folder));
            } catch (IOException _) {
                // It has just been removed.
            }
        }
        return ids;
    }

    String name() {
        return Path.of(unified).getFileName().toString();
    }

    Cgroup child(String name) {
        Map<String, String> folders = new TreeMap<>(legacy);
        folders.replaceAll((_, folder) -> folder + "/" + name);
        return new Cgroup(unified + "/" + name, folders);
    }

    Cgroup sibling(String name) {
        return child("../" + name);
    }

    /** The names of its children in any hierarchy. */
    List<String> childNames() {
        return folders().stream()
                .flatMap(Cgroup::children)
                .map(child -> child.getFileName().toString())
                .distinct()
                .toList();
    }

    Cgroup create() throws IOException {
        for (Path folder : folders()) {
            Files.createDirectory(folder);
        }
        return this;
    }

    /** Gives its children the controllers that it has. It must have no process of its own. */
    void delegate() throws IOException {
        for (String controller : read(file("cgroup.controllers")).strip().split(" ", -1)) {
            if (CONTROLLERS.contains(controller)) {
                write("cgroup.subtree_control", "+" + controller);
            }
        }
    }

    /** Beside its siblings, which have 100 by default. Without the controller, it does nothing. */
    void setCpuWeight(int weight) {
        boolean isLegacy = legacy.containsKey("cpu");
        order(isLegacy ? "cpu.shares" : "cpu.weight", isLegacy ? weight * USUAL_SHARES / USUAL_WEIGHT : weight);
    }

    /** Empty without the controller, or if it does not exist. */
    OptionalInt cpuWeight() {
        boolean isLegacy = legacy.containsKey("cpu");
        return read(file(isLegacy ? "cpu.shares" : "cpu.weight"))
                .lines()
                .mapToInt(Integer::parseInt)
                .map(stated -> isLegacy ? stated * USUAL_WEIGHT / USUAL_SHARES : stated)
                .findFirst();
    }

    public Accounts accounts(String controller) {
        return new Accounts(Path.of(legacy.getOrDefault(controller, unified)));
    }

    /** A daemon puts its container in the unified folder, and may leave it out of v1's. */
    public boolean hasMissedItsProcesses() {
        return legacy.containsKey("memory")
                && Counters.of(accounts("memory").folder(), "cgroup.procs")
                        .first()
                        .isEmpty();
    }

    /** The name of the file that limits its memory. */
    String memoryLimit() {
        return legacy.containsKey("memory") ? "memory.limit_in_bytes" : "memory.max";
    }

    void setFrozen(boolean frozen) {
        order("cgroup.freeze", frozen ? 1 : 0);
    }

    boolean isFrozen() {
        return !read(file("cgroup.events")).contains("frozen 0");
    }

    /** It stays frozen, so that a process that enters late never runs. */
    public void kill() {
        setFrozen(true);
        order("cgroup.kill", 1);
    }

    public boolean isEmpty() {
        return !read(file("cgroup.events")).contains("populated 1");
    }

    public List<Integer> processes() {
        return tree(Path.of(unified)).stream()
                .filter(folder -> !read(folder.resolve("cgroup.type")).startsWith("threaded"))
                .flatMap(folder -> read(folder.resolve("cgroup.procs")).lines())
                .map(Integer::valueOf)
                .filter(pid -> pid > 0) // One of another PID namespace shows as 0.
                .toList();
    }

    /** Replaces any earlier hold. */
    void holdFor(Duration span) throws IOException {
        for (String name : childNames()) {
            if (name.startsWith(HELD)) {
                Files.delete(Path.of(unified, name));
            }
        }
        if (span.isPositive()) {
            Files.createDirectory(Path.of(unified, HELD + (secondsSinceBoot() + span.toSeconds())));
        }
    }

    /** Removes it with all beneath it. False if something is left, because it has a process or is held. */
    boolean remove() {
        for (Path top : folders().reversed()) {
            for (Path folder : tree(top)) {
                if (!isHeld(folder.getFileName().toString())) {
                    var _ = folder.toFile().delete();
                }
            }
            if (Files.exists(top)) {
                return false; // The unified folder goes last, since it is by that one that the others are found.
            }
        }
        return true;
    }

    private static boolean isHeld(String name) {
        return name.matches(HELD + "[0-9]{1,18}") && secondsSinceBoot() < Long.parseLong(name.substring(HELD.length()));
    }

    private static long secondsSinceBoot() {
        return Duration.ofNanos(BootClock.now().nanos()).toSeconds();
    }

    /** A file's name begins with its controller's, which says in which hierarchy it is. */
    Path file(String name) {
        return Path.of(legacy.getOrDefault(name.substring(0, name.indexOf('.')), unified), name);
    }

    void write(String name, Object value) throws IOException {
        try {
            Files.writeString(file(name), value.toString(), StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new IOException("cannot write " + value + " to " + file(name) + ": " + e, e);
        }
    }

    private void order(String name, int value) {
        try {
            write(name, value);
        } catch (IOException e) {
            failUnlessGone(file(name), e);
        }
    }

    /** Empty if the file is gone. */
    static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            failUnlessGone(file, e);
            return "";
        }
    }

    /** A file that was missing may exist by now, since another thread may have made the cgroup. */
    private static void failUnlessGone(Path file, IOException failure) {
        if (!(Throwables.getRootCause(failure) instanceof NoSuchFileException) && !Files.notExists(file)) {
            throw new UncheckedIOException(failure);
        }
    }

    /**
     * The files by which a shell enters it in v1, where the kernel moves one thread more cheaply than a process. The CPU's comes last, since each
     * write takes the kernel's lock on all cgroups, and a freeze needs that too.
     */
    List<String> legacyEntrances() {
        return legacy.values().stream()
                .distinct()
                .sorted(Comparator.comparing(folder -> folder.equals(legacy.get("cpu"))))
                .map(folder -> folder + "/tasks")
                .toList();
    }

    /** The unified one first. Controllers may share a hierarchy. */
    List<Path> folders() {
        return Stream.concat(Stream.of(unified), legacy.values().stream())
                .distinct()
                .map(Path::of)
                .toList();
    }

    /** Children come before their parents. An app with the box's rights chooses the depth, so there is no recursion. */
    private static List<Path> tree(Path top) {
        var found = new ArrayList<>(List.of(top));
        for (int i = 0; i < found.size(); i++) {
            children(found.get(i)).forEach(found::add);
        }
        return found.reversed();
    }

    private static Stream<Path> children(Path folder) {
        return Stream.ofNullable(folder.toFile().listFiles(File::isDirectory))
                .flatMap(Stream::of)
                .map(File::toPath);
    }
}
