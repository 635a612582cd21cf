package lamplighter.drill.report;

import static lamplighter.drill.report.Story.END;
import static lamplighter.drill.report.Story.SHOP;
import static lamplighter.drill.report.Story.at;
import static lamplighter.drill.report.Story.ofFailover;
import static lamplighter.drill.report.Story.ofOutage;
import static lamplighter.drill.report.Story.ofQuiet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lamplighter.drill.record.Exchange.Answer;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Note;
import lamplighter.drill.scenario.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each checker catches the fault that it is there for, and lets the nearest lawful story pass. */
class PlantedFaultsTest {
    @TempDir
    Path dir;

    private List<String> brokenBy(Story story) throws IOException {
        return story.judge(dir).json().path("violations").findValuesAsText("checker").stream()
                .distinct()
                .toList();
    }

    @Test
    void aProperFailoverBreaksNothing() throws IOException {
        Story story = ofFailover()
                .post(5, "a", 1, 1)
                .get(19.2, "b", 2, 1)
                .post(20, "b", 2, 2)
                .view(1, "c", "a/1", "b/1", "c/1")
                .view(20, "c", "b/1", "c/1");
        assertThat(brokenBy(story)).isEmpty();
    }

    @Test
    void anOrphanThatIsReboundAndNeverAnswers() throws IOException {
        Answer heldBack = Answer.failed(503, "held-back");
        assertThat(brokenBy(ofFailover().ask(50, 50.1, Kind.PROBE, heldBack))).containsExactly("orphans_come_back");
        assertThat(brokenBy(ofFailover().ask(50, 50.1, Kind.PROBE, heldBack).get(99, "b", 2, 0)))
                .isEmpty();
    }

    @Test
    void aClaimThatDoesNotRaiseTheGeneration() throws IOException {
        assertThat(brokenBy(ofQuiet().release(10, "a", 1).claim(11, "b", 2))).isEmpty();
        assertThat(brokenBy(ofQuiet().release(10, "a", 1).claim(11, "b", 1))).containsExactly("generations_only_rise");
    }

    @Test
    void aStaleWriteThatOnlyTheStoreStopped() throws IOException {
        assertThat(brokenBy(ofFailover().claim(30, "a", 1).with("outcome", "refused")))
                .isEmpty();
        assertThat(brokenBy(ofFailover().claim(30, "a", 1).with("outcome", "refused_generation")))
                .containsExactly("generations_only_rise");
    }

    @Test
    void aClientSeesTheGenerationFall() throws IOException {
        assertThat(brokenBy(ofFailover().get(20, "b", 2, 0).get(21, "a", 1, 0))).contains("generations_only_rise");
    }

    @Test
    void aSlowAnswerFromTheOldOwnerIsNoFall() throws IOException {
        Story story = ofFailover().get(20, "b", 2, 0).ask(10, 21, Kind.READ, new Answer(200, "", SHOP, "a", 1, 0, 0));
        assertThat(brokenBy(story)).isEmpty();
    }

    @Test
    void theStoreForgetsOrDeletesABinding() throws IOException {
        assertThat(brokenBy(ofFailover().claim(30, "b", 2).with("previous_etag", "older")))
                .containsExactly("bindings_are_kept");
        assertThat(brokenBy(ofFailover().claim(30, "b", 2).with("op", "delete").with("body", "")))
                .containsExactly("bindings_are_kept");
    }

    @Test
    void aBindingIsTakenFromALiveOwner() throws IOException {
        assertThat(brokenBy(ofQuiet().claim(10, "b", 2))).containsExactly("one_owner_at_a_time");
    }

    @Test
    void someoneElseReleasesOrClaimsForABox() throws IOException {
        assertThat(brokenBy(ofQuiet().release(10, "b", 1).claim(11, "b", 2))).containsExactly("one_owner_at_a_time");
        assertThat(brokenBy(ofQuiet().release(10, "a", 1).bind(11, "cli/x", "b", 2)))
                .containsExactly("one_owner_at_a_time");
    }

    @Test
    void aBoxAnswersAfterItsSealOrItsRelease() throws IOException {
        assertThat(brokenBy(ofFailover().get(18.6, "a", 1, 0))).containsExactly("only_the_owner_answers");
        assertThat(brokenBy(ofQuiet().release(10, "a", 1).claim(11, "b", 2).get(10.5, "a", 1, 0)))
                .containsExactly("only_the_owner_answers");
    }

    @Test
    void aBoxAnswersBeforeItsClaimOrWithoutOne() throws IOException {
        assertThat(brokenBy(ofFailover().get(18.9, "b", 2, 0))).containsExactly("only_the_owner_answers");
        assertThat(brokenBy(ofFailover().get(30, "c", 2, 0))).containsExactly("only_the_owner_answers");
    }

    @Test
    void aRaisedAppAnswersAtItsOffsetPlusItsSlotsClaims() throws IOException {
        assertThat(brokenBy(raised(ofFailover()).get(5, "a", 51, 0).get(20, "b", 52, 0)))
                .isEmpty();
        for (long generation : new long[] {2, 51, 53}) {
            assertThat(brokenBy(raised(ofFailover()).get(20, "b", generation, 0)))
                    .containsExactly("only_the_owner_answers");
        }
        assertThat(brokenBy(ofFailover().get(20, "b", 52, 0))).containsExactly("only_the_owner_answers");
    }

    @Test
    void anAppOfALargeImportKeepsOneOffsetThatTheMarkAllows() throws IOException {
        assertThat(brokenBy(imported().get(5, "a", 51, 0).get(20, "b", 52, 0))).isEmpty();
        assertThat(brokenBy(imported().get(5, "a", 51, 0).get(20, "b", 51, 0)))
                .containsExactly("generations_only_rise", "only_the_owner_answers");
        assertThat(brokenBy(imported().get(5, "a", 53, 0))).containsExactly("only_the_owner_answers");
    }

    @Test
    void aClaimThatIsNotCounted() throws IOException {
        assertThat(brokenBy(ofFailover().holding("{'claims': 1}"))).containsExactly("generations_only_rise");
    }

    @Test
    void onlyAnOrphansClaimCountsTwiceAndItThenRaisesTheGenerationTwice() throws IOException {
        assertThat(brokenBy(orphaned().claim(70, "b", 3))).isEmpty();
        assertThat(brokenBy(orphaned().claim(70, "b", 4))).containsExactly("generations_only_rise");
        assertThat(brokenBy(ofFailover().holding("{'claims': 3}"))).containsExactly("generations_only_rise");
        assertThat(brokenBy(ofQuiet().release(10, "a", 1).claim(11, "b", 3))).containsExactly("generations_only_rise");
    }

    @Test
    void anOperatorChangesMoreThanOrdersAndTheCeiling() throws IOException {
        assertThat(brokenBy(ofQuiet().bind(5, "cli/x", "a", 1).holding("{'orders': [{}], 'ceiling': 9}")))
                .isEmpty();
        assertThat(brokenBy(ofQuiet().bind(5, "cli/x", "a", 1).holding("{'state': {}}")))
                .containsExactly("one_owner_at_a_time");
    }

    @Test
    void anotherBoxOrAnEdgeDoesMoreThanGiveOrders() throws IOException {
        for (String writer : List.of("box/b", "edge/edge")) {
            assertThat(brokenBy(ofQuiet().bind(5, writer, "a", 1).holding("{'orders': [{}]}")))
                    .isEmpty();
            assertThat(brokenBy(ofQuiet().bind(5, writer, "a", 1).holding("{'orders': [{}], 'state': {}}")))
                    .containsExactly("one_owner_at_a_time");
        }
        for (Story story : List.of(
                ofQuiet().bind(5, "box/b", "a", 1),
                ofQuiet().bind(5, "guard/b", "a", 1).holding("{'orders': [{}]}"),
                ofQuiet()
                        .claim(4, "a", 1)
                        .holding("{'state': {}}")
                        .bind(5, "box/b", "a", 1)
                        .holding("{'orders': [{}], 'state': {'edits': [1]}}"))) {
            assertThat(brokenBy(story)).containsExactly("one_owner_at_a_time");
        }
    }

    @Test
    void aMovedAppAnswersFromTheWrongSlotOrAtTheWrongOffset() throws IOException {
        assertThat(brokenBy(moved().get(5, "a", 1, 0).get(20, "b", 51, 0))).isEmpty();
        assertThat(brokenBy(moved().note(new Note.Slots(Map.of(SHOP, 1))).get(5, "a", 1, 0)))
                .isEmpty();
        for (Story story : List.of(
                moved().get(20, "a", 1, 0),
                moved().get(20, "a", 51, 0),
                moved().get(5, "a", 51, 0),
                moved().get(5, "b", 51, 0),
                moved().get(20, "b", 1, 0))) {
            assertThat(brokenBy(story)).containsExactly("only_the_owner_answers");
        }
    }

    @Test
    void anOperatorDropsAnEditOfADefinition() throws IOException {
        Supplier<Story> edited = () -> ofQuiet().bind(4, "box/a", "a", 1).holding("{'state': {'edits': [1]}}");
        assertThat(brokenBy(edited.get().bind(5, "cli/x", "a", 1).holding("{'state': {'edits': [1, 2]}}")))
                .isEmpty();
        assertThat(brokenBy(edited.get().bind(5, "cli/x", "a", 1).holding("{'state': {'edits': [2]}}")))
                .containsExactly("one_owner_at_a_time");
    }

    @Test
    void aBindingLeadsToAPageThatWasNeverStoredOrIsDeleted() throws IOException {
        assertThat(brokenBy(paged().put(1, "state/0/leaf"))).isEmpty();
        assertThat(brokenBy(paged())).containsExactly("bindings_are_kept");
        assertThat(brokenBy(
                        paged().put(1, "state/0/leaf").put(9, "state/0/leaf").with("op", "delete")))
                .containsExactly("bindings_are_kept");
        assertThat(brokenBy(paged().put(1, "state/0/leaf")
                        .claim(8, "a", 1)
                        .put(9, "state/0/leaf")
                        .with("op", "delete")))
                .isEmpty();
    }

    @Test
    void anotherAppAnswers() throws IOException {
        assertThat(brokenBy(ofQuiet().ask(1, 2, Kind.READ, new Answer(200, "", "bank.test", "a", 1, 0, 0))))
                .containsExactly("only_the_owner_answers");
    }

    @Test
    void aWokenBoxWouldStillServe() throws IOException {
        assertThat(brokenBy(ofFailover().note(new Note.Serving(at(50), at(51), "a", Map.of(SHOP, 1L)))))
                .containsExactly("only_the_owner_answers");
    }

    @Test
    void anAcknowledgedPostIsLostInAFailover() throws IOException {
        assertThat(brokenBy(ofFailover().post(5, "a", 1, 1).get(20, "b", 2, 0))).containsExactly("commits_count_once");
    }

    @Test
    void twoConcurrentPostsGetOneCount() throws IOException {
        assertThat(brokenBy(ofQuiet().post(5, "a", 1, 2).post(5.01, "a", 1, 1))).isEmpty();
        assertThat(brokenBy(ofQuiet().post(5, "a", 1, 1).post(5.01, "a", 1, 1))).containsExactly("commits_count_once");
    }

    @Test
    void aPostRunsTwice() throws IOException {
        assertThat(brokenBy(ofQuiet().post(5, "a", 1, 2))).containsExactly("commits_count_once");
    }

    @Test
    void aPostWithNoAnswerMayHaveRunButARefusedOneMayNot() throws IOException {
        assertThat(brokenBy(
                        ofQuiet().ask(5, 9, Kind.WRITE, Answer.failed(502, "")).get(6, "a", 1, 1)))
                .isEmpty();
        assertThat(brokenBy(ofQuiet()
                        .ask(5, 9, Kind.WRITE, Answer.failed(503, "orphan"))
                        .get(10, "a", 1, 1)))
                .containsExactly("commits_count_once");
    }

    @Test
    void aSealBeforeTheLeaseEndsUnlessByTheBoxsOwnGuard() throws IOException {
        assertThat(brokenBy(sealedAt(17.9, "box/c"))).containsExactly("beating_boxes_live");
        assertThat(brokenBy(sealedAt(17.9, "guard/a"))).isEmpty();
    }

    @Test
    void aViewDropsABoxThatBeats() throws IOException {
        assertThat(brokenBy(ofQuiet().view(1, "c", "a/1", "c/1").view(9, "c", "c/1")))
                .containsExactly("beating_boxes_live");
    }

    @Test
    void aBeatAfterTheSeal() throws IOException {
        assertThat(brokenBy(ofFailover().beats("a", 50, 50))).containsExactly("seals_are_final");
    }

    @Test
    void aTwinReplacesAnUnsealedBeat() throws IOException {
        assertThat(brokenBy(ofFailover().beat(99, "a", "2", "SERVING", "box/a")))
                .isEmpty();
        assertThat(brokenBy(ofQuiet().beat(99, "a", "2", "SERVING", "box/a"))).containsExactly("seals_are_final");
    }

    @Test
    void aSealLaterThan45Seconds() throws IOException {
        assertThat(brokenBy(sealedAt(55, "box/c"))).isEmpty();
        assertThat(brokenBy(sealedAt(56, "box/c"))).containsExactly("deaths_known_in_45s");
    }

    @Test
    void aLongSilenceThatNobodyNotices() throws IOException {
        Story story = new Story().beats("a", -10, 10).beats("a", 60, END).beats("b", -10, END);
        assertThat(brokenBy(story)).containsExactly("deaths_known_in_45s");
    }

    @Test
    void aBoxThatStillShowsTheDeadAliveUnlessItWasAway() throws IOException {
        assertThat(brokenBy(ofFailover().view(56, "b", "a/1", "b/1"))).containsExactly("deaths_known_in_45s");
        assertThat(brokenBy(ofFailover()
                        .view(56, "b", "a/1", "b/1")
                        .fault(50, Action.CUT_BUCKET, "b")
                        .until(55)))
                .isEmpty();
    }

    @Test
    void anOutageMovesTheDeadlinesAndNoFurther() throws IOException {
        assertThat(brokenBy(sealedAt(75, "box/c")
                        .fault(10.5, Action.POWER_OFF, "a")
                        .fault(12, Action.STORE_RESTART, "store")
                        .until(60)))
                .isEmpty();
        assertThat(brokenBy(sealedAt(76, "box/c")
                        .fault(10.5, Action.POWER_OFF, "a")
                        .fault(12, Action.STORE_RESTART, "store")
                        .until(60)))
                .containsExactly("deaths_known_in_45s");
    }

    @Test
    void anOrphanIsClaimedLateOrNever() throws IOException {
        assertThat(brokenBy(orphaned().claim(70, "b", 2))).isEmpty();
        assertThat(brokenBy(orphaned().claim(71, "b", 2))).containsExactly("orphans_rebound_in_60s");
        assertThat(brokenBy(orphaned())).containsExactly("orphans_rebound_in_60s");
        assertThat(brokenBy(ofQuiet().release(10, "a", 1))).containsExactly("orphans_rebound_in_60s");
    }

    @Test
    void nothingIsOwedWhileNoBoxIsLive() throws IOException {
        Story story = orphaned().fault(11, Action.POWER_OFF, "a").fault(20, Action.PAUSE, "b");
        assertThat(brokenBy(story.fault(20, Action.POWER_OFF, "c"))).isEmpty();
    }

    @Test
    void aHealthyBoxIsSealedInAnOutageOrABrownOut() throws IOException {
        for (Story story : List.of(
                sealedAt(23, "box/c").fault(11, Action.STORE_RESTART, "store").until(22),
                sealedAt(23, "guard/a").fault(11, Action.STORE_RESTART, "store").until(22),
                sealedAt(23, "box/c").fault(5, Action.STORE_THROTTLE, "store").until(65),
                sealedAt(23, "box/c").faultOnAll(11, 22, Action.CUT_BUCKET),
                sealedAt(23, "box/c").faultOnAll(5, 65, Action.SLOW_BUCKET))) {
            assertThat(story.judge(dir).promisesKept()).isFalse();
            assertThat(brokenBy(story)).containsExactly("outages_move_nothing");
        }
    }

    @Test
    void onlyAFaultOfItsOwnAtTheTimeExcusesASealInAnOutage() throws IOException {
        assertThat(brokenBy(sealedInOutage().fault(15, Action.POWER_OFF, "a"))).isEmpty();
        assertThat(brokenBy(sealedInOutage().fault(11, Action.CUT_BUCKET, "a").until(40)))
                .isEmpty();
        assertThat(brokenBy(sealedInOutage().fault(0.5, Action.PAUSE, "a").until(1.5)))
                .containsExactly("outages_move_nothing");
        assertThat(brokenBy(sealedInOutage().fault(30, Action.POWER_OFF, "a"))).containsExactly("outages_move_nothing");
        assertThat(brokenBy(sealedInOutage().fault(9, Action.CUT_EDGES, "c").until(30)))
                .containsExactly("outages_move_nothing");
    }

    @Test
    void theLossOfAnEdgeExcusesOnlyTheSealOfAWitnessedBox() throws IOException {
        assertThat(brokenBy(sealedInOutage().witnessed("a").fault(12, Action.KILL, "edge")))
                .isEmpty();
        assertThat(brokenBy(sealedInOutage().witnessed("a"))).containsExactly("outages_move_nothing");
        assertThat(brokenBy(sealedInOutage().fault(12, Action.KILL, "edge"))).containsExactly("outages_move_nothing");
    }

    @Test
    void aBoxThatIsCutOffInABrownOutOrSlowAloneMayBeSealed() throws IOException {
        assertThat(brokenBy(sealedAt(23, "box/c")
                        .faultOnAll(5, 65, Action.SLOW_BUCKET)
                        .fault(11, Action.CUT_BUCKET, "a")
                        .until(30)))
                .isEmpty();
        assertThat(brokenBy(
                        sealedAt(23, "box/c").fault(5, Action.SLOW_BUCKET, "a").until(65)))
                .isEmpty();
    }

    @Test
    void aSlotIsHandedOverAfterAnOutage() throws IOException {
        assertThat(brokenBy(handedOverAt(25))).containsExactly("outages_move_nothing");
        assertThat(brokenBy(handedOverAt(25).fault(26, Action.JOIN, "d").until(27)))
                .containsExactly("outages_move_nothing");
        assertThat(brokenBy(handedOverAt(53))).isEmpty();
        assertThat(brokenBy(ofOutage().release(25, "a", 1).claim(26, "a", 2))).isEmpty();
    }

    @Test
    void aHandoverThatMayBeADrainOrRebalancingIsNotPutDownToTheOutage() throws IOException {
        assertThat(brokenBy(handedOverAt(25).fault(15, Action.DRAIN, "a"))).isEmpty();
        assertThat(brokenBy(handedOverAt(25).fault(1, Action.JOIN, "d").until(2)))
                .isEmpty();
        assertThat(brokenBy(handedOverAt(25).fault(1, Action.RESTART, "b").until(2)))
                .isEmpty();
        assertThat(brokenBy(handedOverAt(25).note(new Note.Catalog(at(8), at(24), List.of("new.test"), List.of()))))
                .isEmpty();
        assertThat(brokenBy(ofOutage()
                        .release(8, "a", 1)
                        .claim(9, "b", 2)
                        .release(25, "b", 2)
                        .claim(26, "c", 3)))
                .isEmpty();
    }

    @Test
    void anOutageThatMovesNothingCountsTheBoxesThatKeptTheirSlots() throws IOException {
        assertThat(brokenBy(ofOutage())).isEmpty();
        assertThat(ofOutage()
                        .judge(dir)
                        .json()
                        .at("/checks/outages_move_nothing/checked")
                        .asLong())
                .isEqualTo(1);
    }

    @Test
    void aNodeExitsUnaskedOrTheLogCannotBeRead() throws IOException {
        assertThat(brokenBy(ofQuiet().note(new Note.Trouble(at(3), "box a exited 1 unasked"))))
                .containsExactly("nothing_else_breaks");
        assertThat(brokenBy(ofQuiet().claim(3, "a", 1).with("body", ""))).containsExactly("nothing_else_breaks");
    }

    private static Story raised(Story story) {
        return story.put(-6, "catalog/head")
                .holding("{'version': 2, 'since': 1, 'mark': 50, 'log': ['%s n %s 0 50 2']}"
                        .formatted(SHOP, "f".repeat(32)));
    }

    /** At 11 s the shop arrives in slot 1, which box b holds. */
    private static Story moved() {
        String head =
                "{'version': 3, 'since': 1, 'mark': 50, 'log': ['" + SHOP + " STATUS " + "f".repeat(32) + " PLACE 3']}";
        return ofQuiet()
                .claim(-5, "b", 1)
                .with("key", "apps/1")
                .put(10, "catalog/head")
                .holding(head.replace("STATUS", ">moving").replace("PLACE", "0 0"))
                .put(11, "catalog/head")
                .holding(head.replace("STATUS", ">moved").replace("PLACE", "1 50"));
    }

    private static Story imported() {
        return ofFailover().put(-6, "catalog/head").holding("{'version': 2, 'since': 2, 'mark': 50}");
    }

    private static Story paged() {
        return ofQuiet()
                .put(2, "state/0/inner")
                .holding("{'branches': [['id', 0, 'leaf']]}")
                .claim(3, "a", 1)
                .holding("{'state': {'pages': [['id', 1, 'inner']]}}");
    }

    private static Story sealedInOutage() {
        return sealedAt(23, "box/c").fault(11, Action.STORE_RESTART, "store").until(22);
    }

    private static Story handedOverAt(double second) {
        return ofOutage().release(second, "a", 1).claim(second + 0.5, "b", 2);
    }

    private static Story orphaned() {
        return new Story().beats("a", -10, 10).beats("b", -10, END).seal(19, "a", "box/c");
    }

    private static Story sealedAt(double second, String client) {
        return new Story()
                .beats("a", -10, 10)
                .beats("b", -10, END)
                .seal(second, "a", client)
                .claim(second + 1, "b", 2);
    }
}
