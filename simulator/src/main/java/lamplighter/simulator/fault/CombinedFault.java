package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Operator;

/** Faults that matter only together, and that chance alone joined too seldom to catch the planted bugs. */
public enum CombinedFault implements Fault {
    /** A box's beats land without its knowing, while what they state changes. */
    DEAF_WHILE_TERMS_CHANGE,
    /** A box lives on vouches alone, they come late, and then they stop. */
    LAST_VOUCH_LATE,
    /** A box crashes and comes back; an heir stalls at its claim, and is slow to hear what it missed. */
    HEIR_SLEEPS_THROUGH;

    @Override
    public void strike(FaultSchedule schedule) {
        var random = schedule.random;
        BoxMachine box = schedule.box();
        switch (this) {
            case DEAF_WHILE_TERMS_CHANGE -> {
                Duration spell = schedule.spell(10, 40);
                box.uplink().delayReplies("put beats/", spell, spell);
                box.uplink().delayReplies("get beats/", spell, spell);
                changeTerms(schedule);
                schedule.during(random.seconds(2, 8), () -> {
                    box.isolate(schedule.spell(5, 30));
                    box.uplink().cut(schedule.spell(5, 30));
                });
            }
            case LAST_VOUCH_LATE -> {
                box.uplink().cut(schedule.spell(20, 40));
                box.slowLinks(Duration.ZERO, random.seconds(0.5, 2.5), schedule.spell(10, 20));
                schedule.during(random.seconds(2, 10), () -> box.isolate(schedule.spell(10, 30)));
            }
            case HEIR_SLEEPS_THROUGH -> {
                String point = random.oneOf(List.of("get apps/", "put apps/"));
                List<BoxMachine> others = schedule.liveBoxes();
                random.someOf(others, random.between(1, 2))
                        .forEach(heir -> schedule.trap(heir, point, 0, _ -> {
                            Duration sleep = schedule.spell(5, 40);
                            heir.process().pause(sleep);
                            schedule.during(sleep.minusMillis(1), () -> {
                                heir.uplink().delayReplies("get roster", Duration.ofSeconds(3), schedule.spell(1, 3));
                                heir.uplink().delayReplies("put beats/", Duration.ofSeconds(3), schedule.spell(1, 3));
                            });
                        }));
                box.kill();
                schedule.later(random.seconds(1, 8), box::start);
            }
        }
    }

    private static void changeTerms(FaultSchedule schedule) {
        Operator operator = schedule.fleet.operator();
        if (schedule.random.nextBoolean()) {
            operator.set("witness", old -> old.withWitness(!old.witness()).withLeaseMillis(20_000));
        } else {
            operator.set("lease", old -> old.withLeaseMillis(old.leaseMillis() == 2000 ? 20_000 : 2000));
        }
    }
}
