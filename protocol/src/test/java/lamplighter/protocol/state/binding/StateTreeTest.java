package lamplighter.protocol.state.binding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a commit writes, and what an heir reads, must not grow with the neighbours (rule 17). */
class StateTreeTest {
    private final TestWorld world = new TestWorld(1);
    private final Context context = world.context("box");
    private final Map<String, byte[]> stored = new HashMap<>();
    private Binding binding = Binding.blank(0, "first", new StoreTime(0));
    private long bytesRead;

    @ParameterizedTest
    @CsvSource({"5, 4096", "122, 64", "122, 4096", "1220, 64", "1220, 1000", "1220, 4096", "30000, 64", "30000, 4096"})
    void aSmallCommitAndAnHeirsFirstReadStaySmall(int neighbours, int stateBytes) {
        var states = new HashMap<AppId, SavedState>();
        while (states.size() < neighbours) {
            states.put(AppId.random(context), SavedState.of("customer-1234567.example.com", new byte[stateBytes]));
        }
        List<AppId> small =
                Stream.generate(() -> AppId.random(context)).limit(500).toList();
        small.forEach(app -> states.put(app, SavedState.of("small", new byte[64])));
        commit(states);

        double put = small.stream()
                .mapToLong(app ->
                        commit(Map.of(app, SavedState.of("small", app.text().getBytes(UTF_8)))))
                .average()
                .orElseThrow();

        assertThat(put).isLessThan(32_000);
        for (AppId app : small) {
            bytesRead = 2L * binding.replacing(null).body().length; // The heir reads the binding, and writes it.
            assertThat(find(app).bytes()).asString(UTF_8).isEqualTo(app.text());
            assertThat(bytesRead).isLessThan(200_000);
        }
    }

    @Property(tries = 10)
    void itHoldsExactlyWhatWasCommittedAndNotDropped(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<AppId> apps =
                Stream.generate(() -> AppId.random(context)).limit(400).toList();
        var expected = new HashMap<AppId, SavedState>();
        for (int write = 0; write < 100; write++) {
            var changes = new HashMap<AppId, SavedState>();
            for (int i = random.nextInt(60); i >= 0; i--) {
                byte[] state = new byte[random.nextInt(SavedState.MAX_BYTES)];
                random.nextBytes(state);
                changes.put(
                        apps.get(random.nextInt(apps.size())),
                        random.nextInt(100) < write ? SavedState.NONE : SavedState.of("app", state));
            }
            commit(changes);
            expected.putAll(changes);
            assertThat(binding.state().needsFolding()).isFalse();
            stored.keySet()
                    .retainAll(new StateTree(binding, this::read).keys().join().orElseThrow());
            for (AppId app : write % 20 == 19 ? apps : changes.keySet()) {
                assertThat(find(app).bytes())
                        .isEqualTo(expected.getOrDefault(app, SavedState.NONE).bytes());
            }
        }
    }

    @Test
    void aLostPageIsNeverTakenForNoStateAndStopsNoCommit() {
        List<AppId> apps = Stream.generate(() -> AppId.random(context)).limit(3).toList();
        SavedState large = SavedState.of("app", new byte[SavedState.MAX_BYTES]);
        commit(apps.stream().collect(toMap(app -> app, _ -> large)));
        stored.replaceAll((_, _) -> "{}".getBytes(UTF_8));

        commit(Map.of(apps.get(0), large, apps.get(1), large));

        assertThat(apps).map(app -> find(app).lost()).containsExactly(false, false, true);
    }

    @Test
    void anAppStartsFromAnAdoptionWhoseAnswerItsBoxHasYetToSeeLand() {
        AppId app = AppId.random(context);
        SavedState state = SavedState.of("app", new byte[] {7});

        binding = binding.next("order").order(new Order.Adopt(app, 5, state)).finish();

        assertThat(find(app)).isSameAs(state);
    }

    @Property
    void aBindingWithAChangedByteIsNotBelieved(
            @ForAll @IntRange(max = 10_000) int position, @ForAll @IntRange(min = 1, max = 255) int bits) {
        byte[] body = binding.replacing(null).body();
        assertThat(Binding.decode(0, body)).contains(binding);

        body[position % body.length] ^= (byte) bits;

        assertThat(Binding.decode(0, body)).isEmpty();
    }

    /** Returns the bytes that it put. */
    private long commit(Map<AppId, SavedState> states) {
        Fold.Result fold = world.await(
                Fold.of(binding.next(context.uniqueId()).commit(states).finish(), this::read, context));
        byte[] body = fold.binding().replacing(null).body();
        binding = Binding.decode(0, body).orElseThrow();
        fold.pages().forEach(page -> stored.put(page.key(), page.body()));
        return body.length
                + fold.pages().stream().mapToLong(page -> page.body().length).sum();
    }

    private SavedState find(AppId app) {
        return new StateTree(binding, this::read).find(app).join();
    }

    private CompletableFuture<Optional<StatePage>> read(String key) {
        bytesRead += stored.get(key).length;
        return completedFuture(StatePage.decode(key, stored.get(key)));
    }
}
