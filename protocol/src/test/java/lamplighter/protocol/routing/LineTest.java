package lamplighter.protocol.routing;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One edge's visitors of one app, and a model of its box. */
class LineTest {
    private static final Duration REPLY = ofMinutes(1);
    private static final Duration TRIP = ofMillis(1);

    private final TestWorld world = new TestWorld(1);
    private final Scheduler clock = world.machine("edge");
    private final OneOwner routing = new OneOwner();
    private HeldRequests held = new HeldRequests(20_000, ofSeconds(25));

    private final List<Visitor> seated = new ArrayList<>();
    private final List<Visitor> delivered = new ArrayList<>();
    private boolean isRunning;
    private @Nullable Refusal turnsAwayFor;
    private boolean saysWhenDelivered = true;
    private Duration answersIn = ofMillis(2);
    private boolean answersVary;
    private int places = Integer.MAX_VALUE;
    private int atTheApp;
    private int mostAtTheApp;
    private int sent;
    private int toldOf;

    @Test
    void aThousandWhoWaitCostTheBoxAFewRequestsAndItKnowsOfThem() {
        List<Visitor> visitors = awaitNewOwner(1000);
        world.runFor(ofSeconds(40));

        assertThat(seated).hasSize(1);
        assertThat(sent).isLessThan(15);
        assertThat(toldOf).isEqualTo(999);

        start();
        world.runFor(ofSeconds(1));
        assertThat(visitors).allMatch(visitor -> visitor.isServed);
        assertThat(delivered).as("oldest first, and each once").isEqualTo(visitors);
        assertThat(mostAtTheApp).isLessThan(20);
        assertThat(held.count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 500, 3_600_000})
    void slowAnswersAndLongPollsDoNotHoldTheRestUp(int millis) {
        answersIn = ofMillis(millis);
        awaitNewOwner(1000);
        world.runFor(ofSeconds(10));

        start();
        List<Visitor> newcomers = comeFor(10, 100);
        assertThat(delivered).containsAll(newcomers);
        world.runFor(ofSeconds(2));

        assertThat(delivered).hasSize(2000).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"900, 2000", "900, 8000", "2000, 16000"})
    void norDoAnswersThatTrickleIn(int count, int slowestMillis) {
        answersIn = ofMillis(slowestMillis);
        answersVary = true;
        awaitNewOwner(count);
        world.runFor(ofSeconds(3));

        start();
        world.runFor(ofSeconds(11));

        assertThat(delivered.size()).isEqualTo(count);
    }

    /** To send more would only take connections, whose handshakes make the box slower yet. */
    @Test
    void aBoxThatIsBusyWithThemIsNotSentEverMore() {
        answersIn = ofMillis(50);
        awaitNewOwner(1000);
        world.runFor(ofSeconds(10));

        start();
        world.runFor(ofSeconds(6));

        assertThat(delivered).hasSize(1000);
        assertThat(mostAtTheApp).isLessThan(20);
    }

    @Test
    void longPollsAlsoGetToABoxThatDoesNotSayWhenItsAppGetsARequest() {
        answersIn = ofMinutes(60);
        saysWhenDelivered = false;
        awaitNewOwner(1000);
        world.runFor(ofSeconds(10));

        start();
        world.runFor(ofSeconds(15));

        assertThat(delivered).hasSize(1000).doesNotHaveDuplicates();
    }

    @Test
    void aPagesWorthFollowsTheFirstAtOnce() {
        answersIn = ofMillis(500);
        come(7);
        world.runFor(ofSeconds(3));

        start();
        world.runFor(ofMillis(10));

        assertThat(delivered).hasSize(7);
    }

    @Test
    void theLineOutlastsTheVisitorWhoHadItsSeat() {
        List<Visitor> visitors = awaitNewOwner(20);
        world.runFor(ofSeconds(10));
        var _ = seated.removeFirst().finish();

        start();
        world.runFor(ofMillis(1200));

        assertThat(delivered).containsExactlyInAnyOrderElementsOf(visitors.subList(1, 20));
    }

    @Test
    void soDoesOneThatGetsNoSeat() {
        held = new HeldRequests(60, ofSeconds(25));
        for (int other = 0; other < 10; other++) {
            held.takeSeat(new HeldRequests.Account("app" + other, "box" + other));
        }
        awaitNewOwner(10);
        world.runFor(ofSeconds(40));
        assertThat(seated).isEmpty();
        assertThat(sent).isLessThanOrEqualTo(40);

        start();
        world.runFor(ofMillis(1200));

        assertThat(delivered).hasSize(10);
    }

    @Test
    void nobodyWaitsInLineBeyondTheReplyTimeout() {
        List<Visitor> behind = awaitNewOwner(20).subList(1, 20);

        world.runFor(REPLY.minusSeconds(1));
        assertThat(behind).allMatch(visitor -> visitor.refusal == null);

        world.runFor(ofSeconds(2));
        assertThat(behind).allMatch(visitor -> visitor.refusal == Refusal.OVERLOADED);
    }

    @Test
    void allHearThatTheBoxHasNoRoomForTheApp() {
        List<Visitor> visitors = awaitNewOwner(100);
        world.runFor(ofSeconds(8));
        int before = sent;

        seated.removeFirst().refusedByBox(Refusal.NO_ROOM);
        world.runFor(ofSeconds(1));

        assertThat(visitors).allMatch(visitor -> visitor.refusal == Refusal.OVERLOADED);
        assertThat(sent).isEqualTo(before);
        assertThat(held.count()).isZero();
    }

    @Test
    void alsoFromABoxThatCallsThatOverload() {
        List<Visitor> visitors = awaitNewOwner(100);
        world.runFor(ofSeconds(8));

        seated.removeFirst().overloadedAtAnOldBox();
        world.runFor(ofSeconds(1));

        assertThat(visitors).allMatch(visitor -> visitor.refusal == Refusal.OVERLOADED);
    }

    @Test
    void butNotIfItOnlySaysThatTheStartsTurnIsLate() {
        List<Visitor> visitors = awaitNewOwner(100);
        world.runFor(ofSeconds(46));

        seated.removeFirst().overloadedAtAnOldBox();
        start();
        world.runFor(ofSeconds(5));

        assertThat(visitors).allMatch(visitor -> visitor.isServed);
    }

    @ParameterizedTest
    @CsvSource({"12, 11, 13", "59, 58, 58"})
    void theTimeInLineCountsAgainstTheReplyTimeoutButLeavesSome(int startsIn, int least, int most) {
        List<Visitor> behind = awaitNewOwner(5).subList(1, 5);
        world.runFor(ofSeconds(startsIn));

        start();
        world.runFor(ofSeconds(1));

        assertThat(behind)
                .allSatisfy(visitor -> assertThat(visitor.spent).isBetween(ofSeconds(least), ofSeconds(most)));
        assertThat(come(1).getFirst().spent).isZero();
    }

    @Test
    void thoseWhoWaitedGoInTurnWhenTheBoxHasFewPlaces() {
        places = 20;
        answersIn = ofMillis(200);
        List<Visitor> visitors = awaitNewOwner(1000);
        world.runFor(ofSeconds(5));

        start();
        world.runFor(ofSeconds(20));

        assertThat(visitors).allMatch(visitor -> visitor.isServed);
        assertThat(delivered).doesNotHaveDuplicates();
        assertThat(sent).isLessThan(1100);
    }

    @Test
    void theEdgeRefusesWhatAFullBoxWouldAndStopsOnceThatHasRoom() {
        isRunning = true;
        places = 100;
        answersIn = ofMillis(200);
        List<Visitor> visitors = comeFor(10, 1000);
        assertThat(delivered.size()).as("of 5,000 that could be").isGreaterThan(4500);
        assertThat(sent - delivered.size()).isLessThan(100);
        assertThat(held.count()).isZero();

        world.runFor(ofSeconds(1));
        List<Visitor> afterwards = come(90);
        world.runFor(ofSeconds(1));
        assertThat(afterwards).allMatch(visitor -> visitor.isServed);
        assertThat(visitors).allMatch(visitor -> visitor.isServed || visitor.refusal == Refusal.OVERLOADED);
    }

    @Test
    void anOverloadThatMeetsAStartLeavesNoLineBehindForLong() {
        places = 100;
        answersIn = ofMillis(200);
        awaitNewOwner(500);
        world.runFor(ofSeconds(2));
        start();
        comeFor(12, 1000);

        comeFor(10, 200);
        assertThat(held.count()).isZero();
    }

    @Test
    void newcomersPassABacklogThatTheBoxIsLongAt() {
        places = 100;
        answersIn = ofMillis(200);
        List<Visitor> backlog = awaitNewOwner(6000);
        world.runFor(ofSeconds(2));
        start();
        world.runFor(ofSeconds(11));

        List<Visitor> newcomers = comeFor(2, 100);
        world.runFor(ofMillis(250));
        assertThat(held.count()).isPositive();
        assertThat(newcomers).filteredOn(visitor -> visitor.isServed).hasSizeGreaterThan(180);

        world.runFor(ofSeconds(20));
        assertThat(backlog).allMatch(visitor -> visitor.isServed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneRefusalDoesNotKeepALineNarrow(boolean whileItCatchesUp) {
        isRunning = true;
        answersIn = ofMinutes(60);
        come(1);
        world.runFor(ofSeconds(1));
        places = 1;
        come(whileItCatchesUp ? 0 : 1);
        world.runFor(ofSeconds(15));

        isRunning = false;
        places = whileItCatchesUp ? 2 : Integer.MAX_VALUE;
        List<Visitor> longPolls = come(60);
        world.runFor(ofSeconds(3));
        start();
        world.runFor(ofSeconds(1));
        places = Integer.MAX_VALUE;
        world.runFor(ofSeconds(10));

        assertThat(delivered).containsAll(longPolls);
    }

    @ParameterizedTest
    @CsvSource({"BUCKET_AWAY, 20", "LEASE_LAPSED, 20", "MOVING, 50"})
    void thoseWhoAreGivenBackForOtherReasonsAskAFewTimesEachAndGoOnceOnePasses(Refusal reason, int seconds) {
        isRunning = true;
        turnsAwayFor = reason;
        List<Visitor> visitors = come(2000);
        world.runFor(ofSeconds(seconds));
        assertThat(sent).isLessThan(4 * 2000 + 60 * seconds);

        turnsAwayFor = null;
        world.runFor(ofMillis(600));

        assertThat(visitors).allMatch(visitor -> visitor.isServed);
        assertThat(delivered).doesNotHaveDuplicates();
    }

    @Test
    void andAreRefusedForThatReasonWhenTheirHoldEnds() {
        turnsAwayFor = Refusal.BUCKET_AWAY;
        List<Visitor> visitors = come(2000);

        world.runFor(ofSeconds(26));

        assertThat(visitors).allMatch(visitor -> visitor.refusal == Refusal.BUCKET_AWAY);
    }

    @Test
    void oneThatHasWaitedForAMoveWaitsForRoomForTheWholeHold() {
        Visitor visitor = findsTheBoxFullAfterAMove();

        isServedOnceThereIsRoomAfter(ofSeconds(20), visitor);
    }

    @Test
    void alsoIfItHadComeJustAfterAnEarlierMove() {
        findsTheBoxFullAfterAMove();
        Visitor newcomer = come(1).getFirst();
        world.runFor(ofMillis(100));
        turnsAwayFor = Refusal.MOVING;
        world.runFor(ofSeconds(8));
        turnsAwayFor = null;

        isServedOnceThereIsRoomAfter(ofSeconds(15), newcomer);
    }

    private Visitor findsTheBoxFullAfterAMove() {
        isRunning = true;
        places = 0;
        turnsAwayFor = Refusal.MOVING;
        Visitor visitor = come(1).getFirst();
        world.runFor(ofSeconds(1));
        turnsAwayFor = null;
        world.runFor(ofSeconds(1));
        return visitor;
    }

    private void isServedOnceThereIsRoomAfter(Duration full, Visitor visitor) {
        world.runFor(full);
        assertThat(visitor.refusal).isNull();
        places = Integer.MAX_VALUE;
        world.runFor(ofSeconds(3));
        assertThat(visitor.isServed).isTrue();
    }

    private List<Visitor> come(int count) {
        List<Visitor> visitors = Stream.generate(Visitor::new).limit(count).toList();
        visitors.forEach(Visitor::route);
        return visitors;
    }

    private List<Visitor> comeFor(int seconds, int perSecond) {
        var visitors = new ArrayList<Visitor>();
        while (visitors.size() < seconds * perSecond) {
            visitors.addAll(come(1));
            world.runFor(ofSeconds(1).dividedBy(perSecond));
        }
        return visitors;
    }

    /** They come while the last owner is silent, and are routed again once there is a new one. */
    private List<Visitor> awaitNewOwner(int count) {
        Decision owner = routing.decision;
        routing.decision = new Decision.Hold(Refusal.BOX_SILENT);
        routing.account = new HeldRequests.Account("shop", "the last owner");
        List<Visitor> visitors = come(count);
        routing.decision = owner;
        visitors.forEach(Visitor::route);
        return visitors;
    }

    private void start() {
        isRunning = true;
        seated.forEach(Visitor::reachBox);
        seated.clear();
    }

    private final class Visitor extends RoutedRequest {
        boolean isServed;
        Duration spent = Duration.ZERO;

        @Nullable
        Refusal refusal;

        Visitor() {
            super("shop.example", routing, held);
        }

        @Override
        protected void forward(Decision.Forward route) {
            sent++;
            spent = spentOnTheStart();
            Integer news = newlyWaiting();
            toldOf += news == null ? 0 : news;
            clock.after(TRIP, this::reachBox);
        }

        void overloadedAtAnOldBox() {
            refusedByBox(meaningAtAnOldBox(Refusal.OVERLOADED));
        }

        void reachBox() {
            if (turnsAwayFor != null) {
                refusedByBox(turnsAwayFor);
            } else if (!isRunning && isPatient()) {
                seated.add(this);
            } else if (!isRunning || atTheApp == places) {
                refusedByBox(isRunning ? Refusal.OVERLOADED : Refusal.WAKING);
            } else {
                delivered.add(this);
                mostAtTheApp = Math.max(mostAtTheApp, ++atTheApp);
                if (saysWhenDelivered && newlyWaiting() != null) {
                    noteReply(null);
                }
                double share = answersVary ? delivered.size() * 0.618 % 1 : 1;
                clock.after(Spans.times(answersIn, share), () -> {
                    atTheApp--;
                    isServed = true;
                    noteReply(null);
                    var _ = finish();
                });
            }
        }

        @Override
        protected Scheduler scheduler() {
            return clock;
        }

        @Override
        protected Duration replyTimeout() {
            return REPLY;
        }

        @Override
        protected boolean chargeConnection(String box, String app) {
            return true;
        }

        @Override
        protected void refuse(Refusal why) {
            refusal = why;
            var _ = finish();
        }

        @Override
        protected void fail() {
            throw new AssertionError("no app has seen it");
        }
    }
}
