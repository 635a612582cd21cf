package lamplighter.protocol.state.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.catalog.CatalogHead;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlinesTest {
    private static final int SLOTS = CatalogHead.DEFAULT_SLOTS;

    @ParameterizedTest
    @ValueSource(longs = {0, 2000, 12_000, 20_000})
    void theReferenceFleetKeepsBothWithAnyLease(long leaseMillis) {
        assertThat(of(Settings.DEFAULT.withLeaseMillis(leaseMillis), 600, SLOTS).objection())
                .isEmpty();
    }

    @Test
    void theWorstCaseOfThreeThousandBoxesFitsTheDeadlines() {
        assertThat(of(Settings.DEFAULT, 3000, SLOTS).objection()).isEmpty();
    }

    /** Their claims alone fill a brown-out for 40 s, after a lease of 20. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 600})
    void sixteenThousandSlotsNeedALargerBudget(int boxes) {
        assertThat(of(Settings.DEFAULT, boxes, 2 * SLOTS).objection().orElseThrow())
                .contains("in a brown-out", "needs budget=");
    }

    @Test
    void noBudgetLetsOneBoxClaimMoreBytesThanItCanMove() {
        assertThat(of(Settings.DEFAULT.withBudget(Settings.MOST_BUDGET), 600, 100_000)
                        .objection()
                        .orElseThrow())
                .contains("no budget is enough");
    }

    /** Its standbys have read, so a seal for each box and a write for each slot are left. They begin as the first lease ends. */
    @ParameterizedTest
    @CsvSource({"600, 8.5, 2", "1000, 9.5, 2", "3000, 11, 3"})
    void theMostSlotsKeepTheDeadlinesAndLetALostSiteMeetItsTarget(int boxes, double targetSeconds, double mostWork) {
        int most = of(Settings.DEFAULT, boxes, 1).mostSlots(1 << 22);

        assertThat(of(Settings.DEFAULT, boxes, most).objection()).isEmpty();
        assertThat(of(Settings.DEFAULT, boxes, most + 1).objection()).isPresent();
        var fleet = new Timings(Settings.DEFAULT, boxes);
        double work = (boxes + most) / 3.0 / new Timings(Settings.DEFAULT, 2 * boxes / 3).spareRate();
        assertThat(work).isLessThan(mostWork);
        assertThat(Spans.seconds(fleet.lease().minus(fleet.beatPeriod())) + work)
                .isLessThan(targetSeconds);
    }

    @Test
    void tooManySlotsOrTooSmallABudgetMissOne() {
        Deadlines usual = of(Settings.DEFAULT, 600, SLOTS);

        assertThat(of(Settings.DEFAULT, 600, 4 * SLOTS).missesMoreThan(usual)).isTrue();
        assertThat(of(Settings.DEFAULT.withBudget(1000), 600, SLOTS).missesMoreThan(usual))
                .isTrue();
        assertThat(of(Settings.DEFAULT.withBudget(100), 3, 12).objection()).isEmpty();
    }

    @Test
    void theBudgetThatAnObjectionNamesIsTheLeastThatWillDo() {
        String objection = of(Settings.DEFAULT, 600, 4 * SLOTS).objection().orElseThrow();
        int budget = Integer.parseInt(objection.substring(objection.lastIndexOf('=') + 1));

        assertThat(of(Settings.DEFAULT.withBudget(budget), 600, 4 * SLOTS).objection())
                .isEmpty();
        assertThat(of(Settings.DEFAULT.withBudget(budget - 100), 600, 4 * SLOTS).objection())
                .isPresent();
    }

    @Test
    void threeThousandBoxesMayTurnWitnessesOn() {
        assertThat(of(Settings.DEFAULT.withWitness(true), 3000, SLOTS)
                        .missesMoreThan(of(Settings.DEFAULT, 3000, SLOTS)))
                .isFalse();
    }

    @Test
    void aFleetThatHasOutgrownItsBudgetMayStillBeTuned() {
        Deadlines grown = of(Settings.DEFAULT, 4000, SLOTS);

        assertThat(grown.objection()).isPresent();
        assertThat(of(Settings.DEFAULT.withRebalance(false), 4000, SLOTS).missesMoreThan(grown))
                .isFalse();
        assertThat(of(Settings.DEFAULT.withBudget(3200), 4000, SLOTS).missesMoreThan(grown))
                .isFalse();
    }

    @Test
    void theDocsShowTheSum() throws IOException {
        String docs = Files.readString(Path.of("README.md"));
        List<Deadlines> fleets = List.of(of(Settings.DEFAULT, 600, SLOTS), of(Settings.DEFAULT, 3000, SLOTS));
        var rows = new ArrayList<String>();
        for (Deadlines.Step step : Deadlines.Step.values()) {
            if (step == Deadlines.Step.CLAIMS) {
                rows.add(row(fleets, Deadlines::known));
            }
            rows.add(row(
                    fleets,
                    (fleet, trouble) -> requireNonNull(fleet.steps(trouble).get(step))));
        }
        rows.add(row(fleets, Deadlines::rebound));

        assertThat(docs.replace("**", ""))
                .as("the rows end thus:%n%s", String.join("", rows))
                .containsSubsequence(rows);
    }

    private static String row(List<Deadlines> fleets, BiFunction<Deadlines, Deadlines.Case, Duration> cell) {
        return fleets.stream()
                .flatMap(fleet -> Stream.of(Deadlines.Case.values()).map(trouble -> cell.apply(fleet, trouble)))
                .map(span -> Spans.text(span).replace(" s", ""))
                .collect(Collectors.joining(" | ", "| ", " |\n"));
    }

    private static Deadlines of(Settings settings, int boxes, int slots) {
        return new Deadlines(new Timings(settings, boxes), slots);
    }
}
