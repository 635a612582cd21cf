package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.StoreQuirk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge lists the bindings in their owners' place. */
class BindingListingTest extends Incident {
    @Test
    void aQuietFleetReadsNoBinding() {
        var usual = FleetSpec.of(6, 1, 60, 60, Settings.DEFAULT.withRebalance(false), EnumSet.allOf(StoreQuirk.class));
        // No app commits unasked: a listing that overlaps a commit has another tag, which is rightly checked.
        build(new FleetSpec(usual.pools(), 1, 60, 60, usual.settings(), usual.quirks(), usual.maxRps(), 1, false));
        fleet.open();
        runFor(20);
        everythingIsServed();
        runFor(30);
        var reads = new AtomicInteger();
        fleet.boxes()
                .forEach(box -> box.process().trap(point -> point.startsWith("get apps/"), reads::incrementAndGet));

        runFor(60);

        assertThat(reads).hasValue(0);
    }

    /** A listing that overlaps a commit has another tag, which is rightly checked. */
    @Test
    void oneThatCommitsReadsOnlyABindingThatItHasJustWritten() {
        open(6, 1, 60, Settings.DEFAULT.withRebalance(false));
        var writtenAt = new HashMap<String, Long>();
        var needless = new ArrayList<String>();
        var commits = new AtomicInteger();
        runFor(30);
        fleet.boxes()
                .forEach(box -> box.process()
                        .trap(
                                point -> {
                                    String key = point.substring(point.indexOf(' ') + 1);
                                    if (point.startsWith("put apps/")) {
                                        writtenAt.put(key, fleet.world().now());
                                        commits.incrementAndGet();
                                    } else if (point.startsWith("get apps/")
                                            && secondsSince(writtenAt.getOrDefault(key, 0L)) > 2) {
                                        needless.add(key);
                                    }
                                    return false;
                                },
                                () -> {}));

        for (int number = 0; number < 60; number++) {
            await(send(SimulatedFleet.hostname(number), true));
            runFor(1);
        }
        runFor(30);

        assertThat(commits).hasValueGreaterThanOrEqualTo(60);
        assertThat(needless).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostOneIsWrittenBack(boolean edgeDies) {
        open(6, 1, 60, Settings.DEFAULT.withRebalance(false));
        String key = Binding.key(shop().slot());
        if (edgeDies) {
            edge().powerOff();
        }

        fleet.store().table().lose(key);

        assertThat(runUntil(() -> fleet.store().table().peek(key) != null)).isLessThan(edgeDies ? 18 : 7);
    }
}
