package lamplighter.protocol.warden.placement;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.roster.Roster;

/**
 * How many awake apps one box may be sent by moves that can wait (rule 19). It gets a batch, and the next only once those have
 * started. Batches grow while starts are quick, and shrink when they are slow. A box on which no app has answered gets one app.
 *
 * <p>A container's move takes seconds in which its taker's core idles, so its batches never grow. A box that is well under its due is
 * therefore sent more while those are on their way, for half of its cores. See journal/many-deaths.md.
 *
 * <p>A box on which apps do not start rests, and is then tried with one app again. Each relapse doubles the rest.
 */
final class Intake {
    /** Beyond the time that its beat takes to tell. */
    private static final Duration QUICK = Duration.ofMillis(2500);

    private static final Duration SLOW = Duration.ofMillis(5500);

    /** An app that has not begun to start by now is not wanted. */
    private static final Duration UNWANTED_AFTER = Duration.ofSeconds(10);

    private static final int MOST_FOR_A_CORE = 8;
    private static final int MOST_EXTRA_A_STEP = 3;
    private static final int MOST_UNDER_WAY_FOR_A_CORE = 10;

    /** About the time between two steps that make moves. A box that is filling is sent the starts for that long at once. */
    private static final Duration AHEAD = Duration.ofMillis(1500);

    private static final Duration FIRST_REST = Duration.ofMinutes(1);
    private static final int MOST_DOUBLINGS = 6;

    private final Set<Integer> batch = new TreeSet<>();
    private LocalTick sentAt = LocalTick.LONG_AGO;
    private int sent;
    private int size = 1;
    private int room;

    /** For apps beyond the batch, as far as their starts begin before {@link #horizon}. */
    private int extraRoom;

    private LocalTick horizon = LocalTick.LONG_AGO;
    private LocalTick closedUntil = LocalTick.LONG_AGO;
    private int cores = 1;

    /** When half of its cores would be done with the starts that it has been sent. */
    private LocalTick busyUntil = LocalTick.LONG_AGO;

    private List<AppId> failed = List.of();
    private LocalTick restsUntil = LocalTick.LONG_AGO;
    private int relapses;

    /** Before each step. */
    void review(Seat seat, Beat.Load load, Roster roster, LocalTick now) {
        if (!seat.doubted) {
            restsUntil = LocalTick.LONG_AGO;
            relapses = load.starts().failed().isEmpty() ? 0 : relapses;
        } else if (!isResting(now) && !load.starts().failed().equals(failed)) {
            restsUntil = now.plus(FIRST_REST.multipliedBy(1L << Math.min(MOST_DOUBLINGS, relapses++)));
        }
        failed = seat.doubted ? load.starts().failed() : List.of();

        boolean trusted = seat.proven && !seat.doubted;
        boolean isFilling = trusted && seat.isHungry() && !seat.isBusy();
        cores = seat.cores();
        batch.removeIf(slot -> slot >= roster.slots() || roster.heirNumber(slot) != seat.member.number());
        if (!batch.isEmpty()) {
            List<SlotLoad> arrived = load.usage().slots().stream()
                    .filter(slot -> batch.contains(slot.slot()))
                    .toList();
            boolean started = arrived.stream().allMatch(slot -> slot.starting() == 0);
            Duration took = now.since(sentAt);
            if (started && trusted && arrived.size() == batch.size()) {
                resize(took.minus(roster.timings().beatPeriod()));
                batch.clear();
            } else if (started && took.compareTo(UNWANTED_AFTER) >= 0) {
                size *= 2;
                batch.clear();
            } else if (isFilling) {
                arrived.stream().filter(slot -> slot.starting() == 0).forEach(slot -> batch.remove(slot.slot()));
            }
        }
        size = seat.doubted ? 1 : Math.clamp(size, seat.proven ? seat.cores() : 1, MOST_FOR_A_CORE * seat.cores());
        boolean isClosed = isResting(now) || now.isBefore(closedUntil);
        boolean takesMore = isFilling && seat.arrivingMillis() <= AHEAD.toMillis() * cores;
        room = isClosed || !batch.isEmpty() ? 0 : size - load.usage().starting();
        extraRoom = isClosed || !takesMore
                ? 0
                : Math.min(MOST_EXTRA_A_STEP * cores, MOST_UNDER_WAY_FOR_A_CORE * cores - batch.size());
        horizon = now.plus(AHEAD);
        sent = batch.isEmpty() ? 0 : sent;
        busyUntil = batch.isEmpty() ? LocalTick.LONG_AGO : busyUntil;
    }

    boolean isResting(LocalTick now) {
        return now.isBefore(restsUntil);
    }

    /** Whether a batch is on its way. */
    boolean isAwaited() {
        return !batch.isEmpty();
    }

    boolean isOpen() {
        return room > 0 || (extraRoom > 0 && busyUntil.isBefore(horizon));
    }

    /** A slot with more apps than a batch has goes alone. */
    boolean takes(Need need) {
        return isOpen() && (sent == 0 || need.cost().apps() <= Math.max(1, room));
    }

    /** @param awaited false if the move is only planned, or its apps are too idle to be started again */
    void take(Need need, boolean awaited, LocalTick now) {
        if (awaited && need.app() == null) {
            inherit(need.slot(), now);
            busyUntil = busyUntil.orLater(now).plus(Duration.ofMillis(2 * Seat.startMillis(need.cost()) / cores));
        } else if (awaited) {
            closedUntil = now.plus(SLOW); // Nothing says yet which slot it will come in.
        }
        sent += need.cost().apps();
        room -= need.cost().apps();
        extraRoom -= need.cost().apps();
    }

    /** The box gets no other apps until those of this slot have started. */
    void inherit(int slot, LocalTick now) {
        batch.add(slot);
        sentAt = now;
    }

    private void resize(Duration took) {
        if (took.compareTo(SLOW) > 0) {
            size /= 2;
        } else if (took.compareTo(QUICK) < 0 && sent >= size) {
            size *= 2;
        }
    }
}
