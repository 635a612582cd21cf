package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.simulator.check.Milestone;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One slot has so much state that its tree of pages is two levels deep. */
class PagedStateTest extends Incident {
    private static final int APPS = 200;

    @BeforeEach
    void everyAppCommits() {
        openShared(3, APPS, 1);
        fleet.setLargestState(SavedState.MAX_BYTES);
        assertThat(visitAll(true)).allMatch(Answer.Served.class::isInstance);
        assertThat(count(Milestone.INNER_PAGE_STORED)).isPositive();
    }

    @Test
    void theHeirOfADeadOwnerSweepsAllButThePagesThatAreReached() {
        BoxMachine first = owner();
        first.powerOff();
        runUntilShopLeaves(first);
        // The heir wakes what was busy, and those runs commit.
        runUntil(() -> !owner().agent().apps().awake().isEmpty());
        runUntil(() -> owner().agent().apps().awake().isEmpty());
        runFor(120);

        assertThat(fleet.store().table().keysUnder(StatePage.PREFIX))
                .containsExactlyInAnyOrderElementsOf(history.states().pagesOf(shop()));
        assertThat(visitAll(false)).allMatch(Answer.Served.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostPageRefusesItsOwnAppsAndNoOthers(boolean inner) {
        BoxMachine first = owner();
        first.powerOff();
        runFor(1);
        List<String> pages = history.states().pagesOf(shop());
        fleet.store().table().lose(inner ? pages.getFirst() : pages.getLast());
        runUntilShopLeaves(first);
        runFor(2);

        List<Answer> refused = visitAll(true).stream()
                .filter(answer -> !(answer instanceof Answer.Served))
                .toList();

        assertThat(refused).containsOnly(new Answer.AppFailed("state-lost")).hasSizeLessThan(inner ? APPS : 8);
        runFor(150);
        assertThat(visitAll(false))
                .filteredOn(answer -> !(answer instanceof Answer.Served))
                .isEqualTo(refused);
    }

    @Test
    void noAppCountsAsLostWhileItsOwnerHasCopiesOfThePages() {
        history.states().pagesOf(shop()).forEach(fleet.store().table()::lose);

        complete(fleet.operator().confirmLost(null));

        assertThat(history.states().countsIn(shop())).hasSize(APPS);
        assertThat(fleet.store().table().keysUnder(StatePage.PREFIX))
                .containsAll(history.states().pagesOf(shop()));
    }

    /** {@code LawfulHandover} would see a write that changes nothing. */
    @Test
    void anHeirWritesNothingForCommitsThatALostPageKeepsInTheBinding() {
        BoxMachine first = owner();
        first.powerOff();
        runFor(1);
        history.states().pagesOf(shop()).forEach(fleet.store().table()::lose);
        runUntilShopLeaves(first);
        complete(fleet.operator().deleteApp(SimulatedFleet.hostname(1)));
        BoxMachine second = owner();

        second.powerOff();
        runUntilShopLeaves(second);
        runFor(10);

        assertThat(shop().state().needsFolding()).isTrue();
        assertThat(shop().sequence()).isEqualTo(shop().claim());
    }

    @Test
    void theSlotLeavesAnUnreachableBox() {
        cutOffUntilTheSlotLeaves(owner());
    }

    @Test
    void evenIfThatCannotReadAPage() {
        BoxMachine box = owner();
        String page = history.states().pagesOf(shop()).getLast();
        box.uplink().delayRequests("get " + page, FOR_GOOD, FOR_GOOD);
        // A listing would spare it that read, if an earlier round had already made one.
        box.uplink().delayRequests("list " + StatePage.PREFIX, FOR_GOOD, FOR_GOOD);

        cutOffUntilTheSlotLeaves(box);
    }

    @Test
    void andItsLostPagesFollow() {
        BoxMachine box = owner();
        List.of("get ", "list ")
                .forEach(call -> box.uplink().delayRequests(call + StatePage.PREFIX, FOR_GOOD, seconds(130)));
        history.states().pagesOf(shop()).forEach(fleet.store().table()::lose);

        cutOffUntilTheSlotLeaves(box);
        runFor(180);

        assertThat(visitAll(false)).allMatch(Answer.Served.class::isInstance);
    }

    @Test
    void aBoxThatComesBackWritesLostPagesBackFromItsDisk() {
        BoxMachine first = owner();
        first.powerOff();
        runFor(1);
        history.states().pagesOf(shop()).forEach(fleet.store().table()::lose);
        runUntilShopLeaves(first);
        runFor(2);
        assertThat(visitAll(false)).contains(new Answer.AppFailed("state-lost"));

        first.start();
        runFor(90);

        assertThat(visitAll(false)).allMatch(Answer.Served.class::isInstance);
    }

    @Test
    void aHandoverDoesNotWaitForAnUnreadablePageThatAListingVouchesFor() {
        runFor(200);
        BoxMachine box = owner();
        box.uplink().delayRequests("get " + history.states().pagesOf(shop()).getLast(), FOR_GOOD, FOR_GOOD);

        var _ = fleet.operator().drain(box.name());

        assertThat(fleet.runUntil(() -> allBut(box).stream().anyMatch(this::serves), seconds(30)))
                .isTrue();
    }

    private void cutOffUntilTheSlotLeaves(BoxMachine box) {
        edge().cutPathTo(box, FOR_GOOD);
        box.cutPathTo(edge(), FOR_GOOD);
        var _ = send(false);
        assertThat(fleet.runUntil(() -> allBut(box).stream().anyMatch(this::serves), seconds(120)))
                .isTrue();
    }

    private List<Answer> visitAll(boolean write) {
        var answers = new ArrayList<CompletableFuture<Answer>>();
        for (int app = 0; app < APPS; app++) {
            answers.add(send(SimulatedFleet.hostname(app), write));
            runFor(0.05);
        }
        return answers.stream().map(this::await).toList();
    }
}
