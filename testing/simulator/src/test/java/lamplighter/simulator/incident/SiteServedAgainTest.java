package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.Test;

/**
 * A slot that is rebound may still be dark. These apps have neither state nor a definition, so each needs proof of its slot before
 * it starts. The fleet, its slots and the store's throttle are a tenth of the reference size.
 */
class SiteServedAgainTest extends Incident {
    private static final int SLOTS = CatalogHead.DEFAULT_SLOTS / 10;

    private final AtomicInteger catalogReads = new AtomicInteger();

    @Test
    void itsHostnamesAreServedWithinSecondsOfTheLease() {
        openATenth();

        assertThat(secondsToServeALostSite()).isLessThan(10.5);
    }

    @Test
    void heirsReadNoCatalog() {
        openATenth();
        fleet.boxes().forEach(this::countCatalogReads);

        assertThat(secondsToServeALostSite()).isLessThan(10.5);
        assertThat(catalogReads).hasValue(0);
    }

    private double secondsToServeALostSite() {
        List<String> lost = loseASite();
        assertThat(lost).hasSizeGreaterThan(SLOTS / 4);
        long began = fleet.world().now();
        EdgeMachine edge =
                fleet.edges().stream().filter(Machine::isPowered).findFirst().orElseThrow();
        var served = new AtomicInteger();
        runFor(3);
        lost.forEach(hostname -> visitUntilServed(edge, hostname, served));
        runUntil(() -> served.get() == lost.size());
        return secondsSince(began);
    }

    private void openATenth() {
        buildATenth();
        fleet.open();
        runFor(70);
    }

    private void buildATenth() {
        Settings settings = Settings.DEFAULT.withBudget(Settings.DEFAULT.budget() / 10);
        var usual = FleetSpec.of(60, 3, SLOTS, SLOTS, settings, Set.of());
        build(new FleetSpec(usual.pools(), 3, SLOTS, SLOTS, settings, Set.of(), settings.budget(), 1, false));
    }

    private void countCatalogReads(BoxMachine box) {
        box.process().trap(point -> point.startsWith("get catalog/"), () -> {
            catalogReads.incrementAndGet();
            countCatalogReads(box);
        });
    }

    /** Returns its hostnames. */
    private List<String> loseASite() {
        String pool = pool(1).getFirst().pool();
        List<String> hostnames = IntStream.range(0, SLOTS)
                .mapToObj(SimulatedFleet::hostname)
                .filter(name -> history.owner(history.catalog().row(name).slot())
                        .agent()
                        .machine()
                        .pool()
                        .equals(pool))
                .toList();
        Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .filter(machine -> machine.pool().equals(pool))
                .forEach(Machine::powerOff);
        return hostnames;
    }

    private void visitUntilServed(EdgeMachine edge, String hostname, AtomicInteger served) {
        edge.request(hostname, false, answer -> {
            if (answer instanceof Answer.Served) {
                served.incrementAndGet();
            } else {
                fleet.world().timeline().after(seconds(0.1), () -> visitUntilServed(edge, hostname, served));
            }
        });
    }
}
