package lamplighter.protocol.state.app;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Optional;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.kernel.time.StoreTime;

/** When an app is woken: the five fields of a crontab line, in UTC and by the store's clock. */
public final class Schedule {
    private static final CronParser PARSER = new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

    private final ExecutionTime times;

    private Schedule(ExecutionTime times) {
        this.times = times;
    }

    /** @throws IllegalArgumentException unless the text names some time */
    public static Schedule parse(String text) {
        Schedule schedule;
        try {
            schedule = new Schedule(ExecutionTime.forCron(PARSER.parse(asStored(text))));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException(
                    Names.quote(text)
                            + " is not a schedule: give minute, hour, day, month and weekday, as in '*/5 * * * *'",
                    e);
        }
        if (schedule.nextAfter(new StoreTime(0)).isEmpty()) {
            throw new IllegalArgumentException(Names.quote(text) + " never comes");
        }
        return schedule;
    }

    /**
     * The parser reads SUN as 7, which cannot begin a range, and refuses a step of a whole hour or day. Cron takes both. They are
     * rewritten before they are stored, since a box of 0.6.0 would fail on them.
     */
    public static String asStored(String text) {
        return text.replaceAll("(?i)\\bSUN-(?!SUN)", "0-")
                .replaceFirst("^ *(\\*|0-59)/60 ", "0 ")
                .replaceFirst("^( *\\S+ +)(\\*|0-23)/24 ", "$10 ");
    }

    public Optional<StoreTime> nextAfter(StoreTime moment) {
        return times.nextExecution(secondOf(moment)).map(Schedule::asStoreTime);
    }

    /** The last of its times to have come by that moment. */
    public Optional<StoreTime> latestBy(StoreTime moment) {
        return times.lastExecution(secondOf(moment).plusSeconds(1)).map(Schedule::asStoreTime);
    }

    private static ZonedDateTime secondOf(StoreTime moment) {
        return Instant.ofEpochSecond(Math.floorDiv(moment.epochMillis(), 1000)).atZone(ZoneOffset.UTC);
    }

    private static StoreTime asStoreTime(ZonedDateTime time) {
        return new StoreTime(time.toInstant().toEpochMilli());
    }
}
