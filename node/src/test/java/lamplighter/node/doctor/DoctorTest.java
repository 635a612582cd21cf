package lamplighter.node.doctor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import lamplighter.node.BootClock;
import lamplighter.node.doctor.Finding.Verdict;
import lamplighter.node.doctor.FlawedBucket.Flaw;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.s3.Retention;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DoctorTest {
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Scheduler scheduler = new Scheduler() {
        @Override
        public LocalTick now() {
            return BootClock.now();
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            var due = thread.schedule(task, delay.toNanos(), NANOSECONDS);
            return () -> due.cancel(false);
        }

        @Override
        public void execute(Runnable task) {
            thread.execute(task);
        }
    };

    private Retention retention = new Retention(false, false, List.of());
    private boolean isMinio;
    private boolean isIdentified = true;

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    private List<Finding> examine(FlawedBucket bucket, Clock clock) {
        return new Doctor(context(bucket), () -> retention, () -> isMinio, () -> isIdentified, clock).examine();
    }

    private Context context(FlawedBucket bucket) {
        return new Context(scheduler, bucket, new Random(1), (_, _) -> {});
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "CREATES_ON_IF_MATCH"})
    void aNodeMakesTheSameTestAndLeavesNothing(Flaw flaw) {
        var bucket = new FlawedBucket(scheduler, flaw);
        assertThat(StoreCheck.ofBox(context(bucket), () -> false).join().isPresent())
                .isEqualTo(flaw != Flaw.NONE);
        assertThat(bucket.objects).isEmpty();
    }

    @Test
    void minioIsRefusedThoughItPassesEveryTest() {
        isMinio = true;

        assertThat(examine(new FlawedBucket(scheduler, Flaw.NONE), Clock.systemUTC()))
                .filteredOn(finding -> finding.verdict() == Verdict.FAILED)
                .singleElement()
                .asString()
                .contains("MinIO's releases");
    }

    @Test
    void aStoreThatHidesWhichItIsGetsAWarning() {
        isIdentified = false;

        assertThat(examine(new FlawedBucket(scheduler, Flaw.NONE), Clock.systemUTC()))
                .filteredOn(finding -> finding.check().equals("server"))
                .singleElement()
                .asString()
                .contains("Make sure that it is not MinIO");
    }

    @Test
    void andNoNodeStartsOnIt() {
        Context context = context(new FlawedBucket(scheduler, Flaw.NONE));

        assertThat(StoreCheck.ofBox(context, () -> true).join()).contains(StoreCheck.MINIO);
        assertThat(StoreCheck.ofEdge(context, () -> true).join()).contains(StoreCheck.MINIO);
    }

    @Test
    void onlyWhatAnotherDoctorAbandonedIsSweptAway() {
        var bucket = new FlawedBucket(scheduler, Flaw.NONE);
        var old = new GetResult.Found(new byte[0], new ETag("t"), new StoreTime(0), new StoreTime(0));
        List<String> neighbours = List.of("doctor/cluster", "doctor/apps/0", "doctor/0123456789abcdef/roster");
        neighbours.forEach(key -> bucket.objects.put(key, old));
        bucket.objects.put("doctor/0123456789abcdef/race/0-1-swap", old);

        examine(bucket, Clock.systemUTC());

        assertThat(bucket.objects).containsOnlyKeys(neighbours);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "LOSES_REPLIES"})
    void aSoundStorePassesAndIsLeftClean(Flaw flaw) {
        var bucket = new FlawedBucket(scheduler, flaw);
        assertThat(examine(bucket, Clock.systemUTC())).hasSize(10).allMatch(each -> each.verdict() == Verdict.OK);
        assertThat(bucket.objects).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "CREATES_ON_IF_MATCH, missing key, FAILED, Use another store",
        "IGNORES_IF_NONE_MATCH, create, FAILED, ignores If-None-Match",
        "IGNORES_IF_MATCH, swap, FAILED, ignores If-Match",
        "CHECKS_BEFORE_COMMITTING, race, FAILED, not atomic",
        "LISTS_WRONG_SIZES, listing, FAILED, disagree",
        "STAMPS_AN_HOUR_EARLY, clock, FAILED, clocks disagree",
        "FORBIDS_DELETES, access, FAILED, cannot delete"
    })
    void eachFlawIsFoundWithItsCause(Flaw flaw, String check, Verdict verdict, String cause) {
        List<Finding> findings = examine(new FlawedBucket(scheduler, flaw), Clock.systemUTC());
        Finding first = findings.stream()
                .filter(each -> each.verdict() != Verdict.OK)
                .findFirst()
                .orElseThrow();
        assertThat(first.check()).isEqualTo(check);
        assertThat(first.detail()).contains(cause);
        assertThat(Doctor.passed(findings)).isEqualTo(verdict == Verdict.WARNING);
    }

    @Test
    void versionsThatPileUpDrawAWarningAndARuleThatExpiresBindingsFails() {
        retention = new Retention(true, true, List.of());
        assertThat(examine(new FlawedBucket(scheduler, Flaw.NONE), Clock.systemUTC()))
                .anyMatch(each ->
                        each.verdict() == Verdict.WARNING && each.detail().contains("versioning"));

        retention = new Retention(true, false, List.of());
        assertThat(examine(new FlawedBucket(scheduler, Flaw.NONE), Clock.systemUTC()))
                .anyMatch(each ->
                        each.verdict() == Verdict.WARNING && each.detail().contains("busy volume"));

        retention = new Retention(false, false, List.of("prod/"));
        assertThat(examine(new FlawedBucket(scheduler, Flaw.NONE), Clock.systemUTC()))
                .anyMatch(each ->
                        each.verdict() == Verdict.FAILED && each.detail().contains("'prod/'"));
    }

    @Test
    void aClockNearTheSignatureLimitDrawsAWarning() {
        var skewed = Clock.offset(Clock.systemUTC(), Duration.ofMinutes(-14));
        assertThat(examine(new FlawedBucket(scheduler, Flaw.NONE), skewed))
                .anyMatch(each ->
                        each.verdict() == Verdict.WARNING && each.detail().contains("behind"));
    }
}
