package lamplighter.protocol.state.roster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Signer;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.Wire;
import org.junit.jupiter.api.Test;

class ReceiptTest {
    private static final StoreTime NOW = new StoreTime(1_000_000);
    private static final Pattern TOKEN =
            Pattern.compile("\"[^\"]*\"|-?\\d+|\\[[^\\[\\]]*]|\\{[^{}]*}|\"\\w+\":[^,{\\[]*,");
    private static final List<String> ODD = List.of(
            "",
            "null",
            "-1",
            "0",
            "2",
            "2147483647",
            "9223372036854775807",
            "-9223372036854775808",
            "1e999",
            "\"\"",
            "\"-1\"",
            "[]",
            "[null]",
            "{}",
            "true",
            "[".repeat(2000));

    private record Key(String name) implements Signer {
        @Override
        public String sign(String text) {
            return Receipt.digestOf(name, text);
        }

        @Override
        public boolean verifies(String fingerprint, String text, String signature) {
            return new Key(fingerprint).sign(text).equals(signature);
        }
    }

    private final Key key = new Key("key-1");
    private final RosterHead known = RosterHead.fresh(
                    "c", "w0", NOW, Change.restarting(0, Settings.DEFAULT, 3, Set.of()))
            .with(
                    Change.ofMembers(
                                    List.of(),
                                    IntStream.rangeClosed(1, 3)
                                            .mapToObj(ReceiptTest::member)
                                            .toList(),
                                    new TreeMap<>())
                            .withHeirs(new int[] {0, 1, 1, 2, 2, 3}),
                    "w1",
                    NOW);
    private final Roster roster = known.advance(Roster.EMPTY);
    private final Departure third = new Departure(3, "box-3", "life-3", 3, NOW, "silent");
    private final Change death =
            Change.ofMembers(List.of(third), List.of(), new TreeMap<>()).withHeirs(new int[] {2, 1});
    private final RosterHead later =
            known.with(Change.touching(0), "w2", NOW).with(death, "w3", NOW).marked(new ProgressMark(NOW, List.of()));
    private final Signed receipt = Signed.by(member(1), key, Receipt.Revision.of(later));
    private final RosterUpdate update = new RosterUpdate(receipt, later.steps().subList(2, 4), later.progress());
    private final Receipt.Seals seals = new Receipt.Seals("c", 0, List.of(third), new TreeMap<>(Map.of(0, 2, 2, 2)));

    @Test
    void oneSignatureCoversEveryStepSinceAnyEarlierRevision() {
        assertThat(update.onto(known).orElseThrow().advance(roster).members()).hasSize(2);
        assertThat(update.onto(known.with(Change.touching(0), "w2", NOW))).isPresent();
    }

    @Test
    void aGapAReplayARivalHistoryAndAnotherMarkAreRefused() {
        assertThat(new RosterUpdate(receipt, later.steps().subList(3, 4), null).onto(known))
                .isEmpty();
        assertThat(update.onto(later)).isEmpty();
        assertThat(update.onto(known.with(Change.touching(1), "w2", NOW))).isEmpty();
        assertThat(update.onto(known.rewritten("rival"))).isEmpty();
        assertThat(new RosterUpdate(receipt, update.steps(), new ProgressMark(new StoreTime(2_000_000), List.of()))
                        .onto(known))
                .isEmpty();
    }

    @Test
    void onlyAPresentMemberOfThisClusterIsBelieved() {
        Signed byThird = Signed.by(member(3), new Key("key-3"), seals);
        assertThat(byThird.isByMemberOf(roster, key)).isTrue();
        assertThat(byThird.isByMemberOf(roster.next(death), key)).isFalse();
        assertThat(Signed.by(member(2), key, seals).isByMemberOf(roster, key)).isFalse();

        assertThat(byThird.read(Receipt.Seals.class, known)).contains(seals);
        assertThat(byThird.read(Receipt.Revision.class, known)).isEmpty();
        for (var other : Map.of("c", 100, "d", 0).entrySet()) {
            Change restart = Change.restarting(other.getValue(), Settings.DEFAULT, 3, Set.of());
            assertThat(byThird.read(Receipt.Seals.class, RosterHead.fresh(other.getKey(), "w", NOW, restart)))
                    .isEmpty();
        }
    }

    @Test
    void aSealMovesOnlyItsMembersSlotsUntilTheRosterDecides() {
        var stored = new AtomicReference<>(roster);
        var expected = new ExpectedRoster(stored::get);
        assertThat(expected.isNewsFor(1, seals)).isFalse();
        assertThat(expected.isNewsFor(2, seals)).isTrue();

        expected.add(seals);
        stored.set(roster.next(Change.touching(0)));

        assertThat(expected.isNewsFor(2, seals)).isFalse();
        assertThat(expected.get().heirs().toArray()).containsExactly(1, 2, 2);
        assertThat(expected.get().hasLeft(member(3).asOwner())).isTrue();
        assertThat(expected.get()
                        .hasLeft(new Owner("new", "new", 4, stored.get().epoch() + 1)))
                .isFalse();

        stored.set(stored.get().next(death));
        assertThat(expected.get().heirs().toArray()).containsExactly(1, 2, 1);
        assertThat(expected.isNewsFor(2, seals)).isFalse();
    }

    @Test
    void aMangledUpdateIsRefusedOrSaysTheSame() {
        String message = new String(Wire.encode(new ToBox.RosterAnswer(1, update)), UTF_8);
        assertThat(believed(message)).isPresent();
        var random = new Random(1);

        for (int i = 0; i < 20_000; i++) {
            String mangled = mangle(message, random);
            believed(mangled)
                    .ifPresent(head -> assertThat(Receipt.digestOf(head.position(), head.steps()))
                            .as(mangled)
                            .isEqualTo(Receipt.digestOf(later.position(), later.steps())));
        }
    }

    /** A box looks at a receipt before it checks the signature, so nothing in one may make it throw. */
    @Test
    void aMangledReceiptThrowsNothingAndIsNeverAuthentic() {
        var random = new Random(2);
        int parsed = 0;

        for (int i = 0; i < 20_000; i++) {
            Signed sound = i % 2 == 0 ? receipt : Signed.by(member(1), key, seals);
            var mangled = new Signed(1, mangle(sound.text(), random), sound.signature());
            var _ = new RosterUpdate(mangled, update.steps(), update.mark()).onto(known);
            var _ = mangled.read(Receipt.Seals.class, known)
                    .map(read -> new ExpectedRoster(() -> roster).isNewsFor(2, read));
            parsed += mangled.read(Receipt.class, known).isPresent() ? 1 : 0;
            assertThat(mangled.isByMemberOf(roster, key)).isEqualTo(mangled.equals(sound));
        }

        assertThat(parsed).isGreaterThan(1000);
    }

    private Optional<RosterHead> believed(String message) {
        return Wire.toBox(message.getBytes(UTF_8))
                .map(decoded -> decoded instanceof ToBox.RosterAnswer answer ? answer.update() : null)
                .flatMap(heard -> heard.onto(known).filter(_ -> heard.receipt().isByMemberOf(roster, key)));
    }

    private static String mangle(String json, Random random) {
        List<MatchResult> tokens = TOKEN.matcher(json)
                .region(random.nextInt(json.length()), json.length())
                .results()
                .limit(1)
                .toList();
        var text = new StringBuilder(json);
        if (tokens.isEmpty() || random.nextInt(4) == 0) {
            text.setCharAt(random.nextInt(json.length()), (char) random.nextInt(256));
        } else {
            text.replace(tokens.getFirst().start(), tokens.getFirst().end(), ODD.get(random.nextInt(ODD.size())));
        }
        return text.isEmpty() || random.nextInt(3) > 0 ? text.toString() : mangle(text.toString(), random);
    }

    private static Member member(int number) {
        var profile = new Profile("box-" + number, "pool", "a:1", "key-" + number, 1, "v");
        return new Member(number, "life-" + number, 2, profile, BoxState.SERVING);
    }
}
