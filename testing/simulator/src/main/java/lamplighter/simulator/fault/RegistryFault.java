package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;

/** What befalls the registry, in a fleet whose images take time to fetch. Each comes with a reason for some box to need an image. */
public enum RegistryFault implements Fault {
    REGISTRY_AWAY,
    REGISTRY_SLOW,
    /** Many apps are given images of their own, so that they get standing heirs. */
    MANY_IMAGES;

    @Override
    public void strike(FaultSchedule schedule) {
        var random = schedule.random;
        var registry = schedule.fleet.registry();
        switch (this) {
            case REGISTRY_AWAY -> registry.goAway(schedule.faultLength(5, 120));
            case REGISTRY_SLOW -> registry.slow(schedule.named(random.seconds(2, 40)), schedule.faultLength(5, 120));
            case MANY_IMAGES -> {
                for (int app = Math.min(16, schedule.fleet.spec().hostnames()) - 1; app >= 0; app--) {
                    String image = Release.GOOD.image("v" + random.nextInt(1_000_000));
                    new Changes(schedule)
                            .send(new DefinitionCommand(
                                    Verb.DEPLOY, SimulatedFleet.hostname(app), Map.of("image", image)));
                }
            }
        }
        Fault reason = random.oneOf(List.of(BoxFault.POWER_OFF, BoxFault.REDEPLOY, BoxFault.JOIN, OperatorAct.DRAIN));
        Duration later = random.seconds(0.1, 40);
        schedule.during(later, () -> reason.strike(schedule));
    }
}
