package lamplighter.drill.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every process's children at one moment. One scan of the machine then serves any number of questions. */
public final class ProcessTree {
    private final Map<Long, List<ProcessHandle>> children = new HashMap<>();

    private ProcessTree() {}

    public static ProcessTree scan() {
        var tree = new ProcessTree();
        ProcessHandle.allProcesses()
                .forEach(process -> process.parent()
                        .ifPresent(parent -> tree.children
                                .computeIfAbsent(parent.pid(), _ -> new ArrayList<>())
                                .add(process)));
        return tree;
    }

    /** The process and all its descendants, parents first. */
    List<ProcessHandle> family(ProcessHandle root) {
        var family = new ArrayList<>(List.of(root));
        for (int i = 0; i < family.size(); i++) {
            family.addAll(children.getOrDefault(family.get(i).pid(), List.of()));
        }
        return family;
    }
}
