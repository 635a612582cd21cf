package lamplighter.runner.cgroups;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cgroup that the agent was started in. A box makes cgroups only beneath it, so whatever limits or kills the box
 * does the same to its apps.
 */
public final class OwnCgroup {
    /** Where the processes go that were in it. Cgroup v2 gives controllers to no child of a cgroup that has processes. */
    static final String LEAF = "lamplighter.agent";

    /** The most that the kernel takes. All the apps together have the default, 100. */
    private static final int AGENT_CPU_WEIGHT = 10_000;

    /** As much as nice -10 gives. It counts against every program on the machine, so it is not the most. */
    private static final int WEIGHT_OUTSIDE_SESSION = 1000;

    private static final int MOST_PASSES = 10;

    private OwnCgroup() {}

    /**
     * Readies it for children.
     *
     * @param forLimits whether runs will have limits. Only then are processes moved that are not the box's.
     */
    public static Cgroup prepare(boolean forLimits) throws IOException {
        Cgroup own = find(lines("cgroup"), lines("mountinfo"), Cgroup.CONTROLLERS);
        if (forLimits) {
            handDownControllers(Path.of(own.unified()).getParent());
        }
        boolean isOurs = isDelegatedToUs(own);
        String offered = Cgroup.read(own.file("cgroup.controllers"));
        if ((forLimits || isOurs) && Cgroup.CONTROLLERS.stream().anyMatch(offered::contains)) {
            Cgroup leaf = new Cgroup(own.unified(), Map.of()).child(LEAF);
            if (!isRoot(own)) {
                vacate(own, leaf);
            }
            own.delegate();
            if (isOurs && Files.exists(leaf.file("cpu.weight"))) {
                leaf.write("cpu.weight", AGENT_CPU_WEIGHT);
            }
        }
        // A user who has been given a cgroup has been given none of v1's.
        Map<String, String> usable = new TreeMap<>(own.legacy());
        usable.values().removeIf(folder -> !Files.isWritable(Path.of(folder)));
        return new Cgroup(own.unified(), usable);
    }

    /**
     * For an agent that shares its session. In the root of v1's cpu hierarchy, a whole session has the weight of one cgroup, spread
     * over the cores by its load. So its other work would leave the agent next to nothing beside the apps (journal/starved-agents.md).
     */
    public static void rankApartFromSession(Cgroup own) throws IOException {
        String cpu = own.legacy().get("cpu");
        if (cpu != null && Files.exists(Path.of(cpu, "release_agent"))) { // Only the root has that file.
            Cgroup leaf = own.child(LEAF);
            Path folder = Files.createDirectories(Path.of(cpu, LEAF));
            leaf.setCpuWeight(WEIGHT_OUTSIDE_SESSION);
            enter(folder);
        }
    }

    /** Undoes that for the guard, which has inherited it. Its own session ranks higher. */
    public static void rankBySession(Cgroup own) {
        String cpu = own.legacy().get("cpu");
        try {
            if (cpu != null && lines("cgroup").stream().anyMatch(line -> line.endsWith(":/" + LEAF))) {
                enter(Path.of(cpu));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void enter(Path folder) throws IOException {
        new Cgroup(folder.toString(), Map.of()).write("cgroup.procs", 0);
    }

    /** Systemd turns a controller on only along the way to a unit that has asked for it. */
    private static void handDownControllers(@Nullable Path ancestor) throws IOException {
        if (ancestor != null && Files.isWritable(ancestor.resolve("cgroup.subtree_control"))) {
            handDownControllers(ancestor.getParent());
            var cgroup = new Cgroup(ancestor.toString(), Map.of());
            if (isRoot(cgroup) || occupants(cgroup).isEmpty()) {
                cgroup.delegate();
            }
        }
    }

    /** Only the machine's root cgroup has no type. It may have both processes and children with controllers. */
    private static boolean isRoot(Cgroup cgroup) {
        return Files.notExists(cgroup.file("cgroup.type"));
    }

    /** It bears systemd's mark and has no other process. A login session may be delegated, but not to the box. */
    private static boolean isDelegatedToUs(Cgroup own) {
        try {
            return Files.readAttributes(Path.of(own.unified()), "user:delegate").containsKey("delegate")
                    && occupants(own)
                            .equals(List.of(
                                    Long.toString(ProcessHandle.current().pid())));
        } catch (IOException _) {
            return false; // It has no such mark.
        }
    }

    private static void vacate(Cgroup own, Cgroup leaf) throws IOException {
        Files.createDirectories(Path.of(leaf.unified()));
        for (int pass = 0; pass < MOST_PASSES; pass++) {
            for (String pid : occupants(own)) {
                try {
                    leaf.write("cgroup.procs", pid);
                } catch (IOException _) {
                    // It has exited. If not, the kernel refuses the controllers, and that is reported.
                }
            }
        }
    }

    private static List<String> occupants(Cgroup cgroup) {
        return Cgroup.read(cgroup.file("cgroup.procs")).lines().toList();
    }

    /** Whether it is in a cgroup that v1's freezer can hold. Not even SIGKILL takes effect there, so apps would outlast the lease. */
    public static boolean isUnderV1Freezer() throws IOException {
        return isUnderV1Freezer(lines("cgroup"), lines("mountinfo"));
    }

    /** Only the machine's root cgroup has no state. That of a cgroup namespace has its name, but not that. */
    static boolean isUnderV1Freezer(List<String> memberships, List<String> mounts) {
        String folder = folders(memberships, mounts).get("freezer");
        return memberships.stream().anyMatch(line -> line.matches("[0-9]+:([^:]*,)?freezer(,[^:]*)?:/.+"))
                || (folder != null && Files.exists(Path.of(folder, "freezer.state")));
    }

    /** Only to be read. Its unified folder may not exist. */
    static Cgroup anywhere() throws IOException {
        Map<String, String> folders = folders(lines("cgroup"), lines("mountinfo"));
        return new Cgroup(folders.getOrDefault("", "/sys/fs/cgroup/unified"), folders);
    }

    private static List<String> lines(String file) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", file), ISO_8859_1);
    }

    /** From the lines of {@code /proc/self/cgroup} and {@code /proc/self/mountinfo}. */
    static Cgroup find(List<String> memberships, List<String> mounts, List<String> controllers) throws IOException {
        Map<String, String> folders = folders(memberships, mounts);
        String unified = folders.get("");
        if (unified == null) {
            throw new IOException("cgroup v2 is not mounted");
        }
        folders.keySet().retainAll(controllers);
        return new Cgroup(unified, folders);
    }

    private static Map<String, String> folders(List<String> memberships, List<String> mounts) {
        Map<String, String> folders = new TreeMap<>();
        for (String membership : memberships) {
            String[] fields = membership.split(":", 3);
            Path path = Path.of(fields[2]);
            // An earlier box has moved the shell that started this one.
            Path own = path.endsWith(LEAF) ? requireNonNull(path.getParent()) : path;
            for (String controller : fields[1].split(",", -1)) {
                folderOf(own, controller, mounts).ifPresent(folder -> folders.put(controller, folder));
            }
        }
        return folders;
    }

    /** @param controller empty for the unified hierarchy */
    private static Optional<String> folderOf(Path cgroup, String controller, List<String> mounts) {
        for (String mount : mounts.reversed()) { // A later one may hide an earlier.
            List<String> fields = List.of(mount.split(" ", -1));
            String type = fields.get(fields.indexOf("-") + 1);
            boolean isItsHierarchy = controller.isEmpty()
                    ? type.equals("cgroup2")
                    : type.equals("cgroup")
                            && List.of(fields.getLast().split(",", -1)).contains(controller);
            if (isItsHierarchy) {
                Path root = Path.of(fields.get(3).translateEscapes());
                if (cgroup.startsWith(root)) {
                    return Optional.of(Path.of(fields.get(4).translateEscapes())
                            .resolve(root.relativize(cgroup))
                            .toString());
                }
            }
        }
        return Optional.empty();
    }
}
