package lamplighter.operator.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import lamplighter.operator.Progress;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.cluster.Profile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An app that is named and does not exist may be mistyped, or a sign-up that was refused. */
class MissingAppTest {
    private static final String SHOP = "shop.test";
    private static final Permits ADD = Permits.forOneApp(true, false, false);
    private static final Permits IMPORT = Permits.forImport(true, false, false, false);

    private final TestCluster cluster = new TestCluster(1, 4);

    @BeforeEach
    void aShop() {
        cluster.add(SHOP, "shop");
    }

    @Test
    void itTakesNoHostnameFromAnotherApp() {
        assertRefused(new Assignment(SHOP, "shpo"), ADD, "would take shop.test down");
        assertRefused(new Assignment(SHOP, "shpo"), IMPORT, "would take shop.test down");

        assertThat(add(new Assignment(SHOP, "new"), Permits.forOneApp(true, false, true))
                        .moved())
                .isOne();
    }

    @Test
    void norOneThatAnotherAppsWildcardServes() {
        cluster.add("*.shop.test", "shop");
        var beneath = new Assignment("www.shop.test", "shpo");

        assertRefused(beneath, ADD, "would take www.shop.test down");
        assertRefused(beneath, IMPORT, "would take www.shop.test down");

        assertThat(add(beneath, Permits.forOneApp(false, false, true)).added()).isOne();
    }

    @Test
    void itIsMadeOnlyIfSomeBoxCanRunIt() {
        cluster.labels.putAll(Map.ofEntries(Profile.NO_DEFAULT_APP));
        cluster.startBoxes("a");
        assertRefused(new Assignment("blog.test", "blog"), ADD, "no box runs an app that has no definition");
        assertThat(add(new Assignment("listed.test", "listed"), IMPORT).added()).isOne();
        assertThat(add(new Assignment("unnamed.test", null), ADD).added()).isOne();

        cluster.labels.clear();
        cluster.startBoxes("b");
        assertThat(add(new Assignment("blog.test", "blog"), ADD).added()).isOne();
    }

    @Test
    void withAnIdNoOtherAppWillDo() {
        AppId id = cluster.routed(SHOP).app().id();
        Permits exactly = Permits.forOneApp(false, true, false);
        assertThat(add(new Assignment("www.test", "shop", id), exactly).added()).isOne();
        assertRefused(
                new Assignment("late.test", "blog", AppId.random(cluster.context)), exactly, "there is no app blog");

        cluster.world.await(cluster.changes.deleteApp("shop"));
        cluster.add("later.test", "shop");
        assertRefused(new Assignment("late.test", "shop", id), exactly, "and not " + id);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/X6-mistyped-app-is-made.md", withExceptions = AssertionError.class)
    void norIsItMadeUnaskedWhereBoxesHaveADefaultApp() {
        cluster.startBoxes("a");

        assertRefused(new Assignment("www.test", "shpo"), ADD, "there is no app shpo");
    }

    private HostChanges.Added add(Assignment assignment, Permits permits) {
        return cluster.world.await(cluster.changes.add(List.of(assignment), permits, Progress.NONE));
    }

    private void assertRefused(Assignment assignment, Permits permits, String why) {
        long version = cluster.head().version();
        assertThatThrownBy(() -> add(assignment, permits)).hasMessageContaining(why);
        assertThat(cluster.head().version()).isEqualTo(version);
    }
}
