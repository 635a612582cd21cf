package lamplighter.protocol.state.beat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.FailingApps;
import org.junit.jupiter.api.Test;

class AppLoadTest {
    @Test
    void itIsStoredAsAnArrayThatALaterReleaseMayLengthen() {
        var load = new AppLoad("shop", new AppId("a".repeat(32)), 7, 60, 2, 1, null, null);

        assertThat(new String(Json.encode(load), UTF_8))
                .isEqualTo("[\"shop\",\"aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa\",7,60,2,1,[0,0],0,false,null,null]");
        assertThat(Json.decode(
                        "[\"shop\",\"aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa\",7,60,2,1,[0,0],0,false,null,null,null,null,null,{\"new\":1}]"
                                .getBytes(UTF_8),
                        AppLoad.class))
                .contains(load);
        assertThat(Json.decode(Json.encode(load), AppLoad.class)).contains(load);
    }

    @Test
    void theAgeOfItsTroubleGoesLast() {
        var load = new AppLoad("shop", new AppId("a".repeat(32)), 7, 60, 2, 1, "hung", 9L);

        assertThat(new String(Json.encode(load), UTF_8))
                .isEqualTo("[\"shop\",\"aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa\",7,60,2,1,[0,0],0,false,null,\"hung\",9]");
        assertThat(Json.decode(Json.encode(load), AppLoad.class)).contains(load);
    }

    @Test
    void aBeatNamesTheBusiestAndThoseThatFailOrHaveStreams() {
        List<AppLoad> listed = AppLoad.worthListing(apps(253));

        assertThat(listed).hasSize(22).map(AppLoad::slot).startsWith(499, 498).endsWith(480, 0, 1);
    }

    @Test
    void theListForHeirsIsBoundedInBytesHoweverLongTheNames() {
        List<AppLoad> sound = apps(8).subList(2, 500);
        assertThat(Json.encode(AppLoad.worthListing(sound)).length).isBetween(5800, 6 << 10);
        assertThat(AppLoad.worthListing(apps(253).subList(2, 500))).hasSize(20);
    }

    @Test
    void failingAppsDisplaceNoOtherAndAListThatIsCutSaysSo() {
        var all = new ArrayList<>(apps(8));
        IntStream.range(0, 2000)
                .forEach(i -> all.add(new AppLoad(
                        "broken-" + i,
                        new AppId("a".repeat(32)),
                        7,
                        0,
                        0,
                        0,
                        "it does not start: exited with status 1",
                        null)));

        List<AppLoad> listed = AppLoad.worthListing(all);

        long named = listed.stream().filter(load -> load.trouble() != null).count() - 1;
        assertThat(named).isGreaterThan(400);
        assertThat(listed).map(AppLoad::slot).contains(499, 480, 1);
        assertThat(listed.getLast().trouble()).startsWith((2001 - named) + " more apps are failing");
        assertThat(Json.encode(listed).length).isLessThan(56 << 10);
    }

    @Test
    void everyFailingAppIsCountedOnceThoughFewAreNamed() {
        var id = new AppId("a".repeat(32));
        List<AppLoad> own = AppLoad.worthListing(IntStream.range(0, 2000)
                .mapToObj(i -> new AppLoad("own-" + i, id, 7, 0, 0, 0, "it keeps failing", 5L))
                .toList());

        List<AppLoad> listed = AppLoad.withInherited(
                own, IntStream.range(0, 3000).mapToObj(i -> new AppLoad("came-" + i, id, 7, 0, 0, 0, "it failed", 9L)));

        assertThat(listed).filteredOn(AppLoad::standsForTheRest).hasSize(1);
        assertThat(Json.encode(listed).length).isLessThan(104 << 10);
        assertThat(FailingApps.among(listed).count()).isEqualTo(5000);
        assertThat(FailingApps.among(listed).named()).hasSize(FailingApps.MOST_NAMED);
    }

    private static List<AppLoad> apps(int nameLength) {
        return IntStream.range(0, 500)
                .mapToObj(i -> new AppLoad(
                        "a".repeat(nameLength),
                        new AppId("a".repeat(32)),
                        i,
                        i,
                        0,
                        i == 1 ? 1 : 0,
                        i == 0 ? "hung" : null,
                        null))
                .toList();
    }
}
