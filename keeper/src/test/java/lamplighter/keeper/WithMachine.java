package lamplighter.keeper;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a bucket and a machine. */
abstract class WithMachine {
    static final Predicate<String> HEAD_PUT = request -> request.startsWith("PUT ") && request.endsWith("/head");
    static final Predicate<String> OBJECT_GET = request -> request.startsWith("GET ") && !request.endsWith("/head");

    final MemoryBucket bucket = new MemoryBucket();
    Machine machine;
    private final List<Machine> machines = new ArrayList<>();

    @BeforeEach
    final void start() throws IOException {
        machine = newMachine(bucket);
    }

    @AfterEach
    final void stop() {
        machines.forEach(Machine::close);
    }

    final Machine newMachine(MemoryBucket its) throws IOException {
        return newMachine(its, 4L << 30);
    }

    final Machine newMachine(MemoryBucket its, long heapBytes) throws IOException {
        machines.add(new Machine(its, heapBytes));
        return machines.getLast();
    }

    /** Saves at whatever moments it can while the script runs. */
    final void saveThroughout(TestVolume volume, Sandbox.Script script) {
        bucket.recordMoments();
        while (script.process().isAlive()) {
            Counters counters = volume.counters();
            Machine.await(
                    "it writes",
                    () -> counters.written() > counters.saved()
                            || !script.process().isAlive());
            volume.gate();
        }
        volume.gate();
    }

    /** Mounts up to that many of the recorded moments, evenly spread and the last among them. Each is all that a dead box left. */
    final List<TestVolume> mountMoments(int most) throws IOException {
        List<Map<String, byte[]>> moments = bucket.moments();
        int count = Math.min(most, moments.size());
        var mounted = new ArrayList<TestVolume>();
        for (int i = 1; i <= count; i++) {
            Machine heir = newMachine(new MemoryBucket(moments.get(i * moments.size() / count - 1)));
            TestVolume volume = heir.open("shop");
            volume.sandbox = machine.sandbox;
            mounted.add(volume.mount());
        }
        return mounted;
    }
}
