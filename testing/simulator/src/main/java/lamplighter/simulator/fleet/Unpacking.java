package lamplighter.simulator.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.agent.slots.Urgency;

/** The layers on one box's disk. Each is unpacked once, on the cores that its apps use. */
final class Unpacking {
    private final Hardware hardware;
    private final Set<Registry.Layer> here = new HashSet<>();
    private final Map<Registry.Layer, List<Runnable>> awaited = new HashMap<>();

    Unpacking(Hardware hardware) {
        this.hardware = hardware;
    }

    void unpack(List<Registry.Layer> layers, Urgency urgency, Runnable then) {
        Registry.Layer next =
                layers.stream().filter(layer -> !here.contains(layer)).findFirst().orElse(null);
        if (next == null) {
            then.run();
            return;
        }
        List<Runnable> waiting = awaited.computeIfAbsent(next, _ -> new ArrayList<>());
        waiting.add(() -> unpack(layers, urgency, then));
        if (waiting.size() == 1) {
            Hardware.Share tool = hardware.open(AppCost.FREE, urgency, () -> {});
            tool.compute(next.cpu(), () -> {
                tool.close();
                if (awaited.remove(next, waiting)) {
                    here.add(next);
                    waiting.forEach(Runnable::run);
                }
            });
        }
    }

    void wipe() {
        here.clear();
        awaited.clear();
    }
}
