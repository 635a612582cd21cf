package lamplighter.protocol.state.binding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import org.junit.jupiter.api.Test;

/** The texts are as the classes of 0.6.1 encode them. */
class DefinitionsOfFormat3Test {
    /** After a rollback, a set that a deploy took back, and a set of a tag. A run of the version before that set is to return. */
    private static final String RECORD = """
            {"status":"UNTRIED","current":{"version":7,"keys":{"image":"shop:1"}},"earlier":{"version":6,\
            "keys":{"image":"shop:1"},"digest":"good"},"log":[{"request":"8459466751237641","version":1,\
            "ending":"APPLIED"},{"request":"af72f45bb2f82c1f","version":2,"ending":"APPLIED"},{"request":"r",\
            "version":3,"ending":"APPLIED"},{"request":"9488b724eb7d1541","version":4,"ending":"APPLIED"},\
            {"request":"84ae0516a524c93f","version":5,"ending":"FAILED","cause":"it exited","tookBack":true},\
            {"request":"8459466751237641","version":7,"ending":"APPLIED"}],"imageSince":7,"returning":6,\
            "displaced":{"earlier":{"version":3,"keys":{"image":"shop:1"},"digest":"good"}},"changed":{"forgotten":0,\
            "versions":{"command":4,"image":3}},"rolledBackFrom":["bad"]}
            """;

    /** A deploy that succeeded, as it lies in a binding until it is folded. */
    private static final String EDITS = """
            {"type":"BeginDeploy","app":{"id":"0123456789abcdef0123456789abcdef","name":"shop"},\
            "next":{"request":"9cfe4f4f768f225d","definition":{"version":8,"keys":{"image":"shop:3"}},\
            "rollsBack":false,"given":["image"]}}
            {"type":"Served","app":{"id":"0123456789abcdef0123456789abcdef","name":"shop"},"definition":{"version":6,\
            "keys":{"image":"shop:1"},"digest":"good"},"news":"MADE_WAY"}
            {"type":"Served","app":{"id":"0123456789abcdef0123456789abcdef","name":"shop"},"definition":{"version":8,\
            "keys":{"image":"shop:3"},"digest":"third"}}
            {"type":"EndDeploy","app":{"id":"0123456789abcdef0123456789abcdef","name":"shop"},"ending":"APPLIED"}
            """;

    private final Versions stored =
            Json.decode(RECORD.getBytes(UTF_8), Versions.class).orElseThrow();

    @Test
    void aRecordKeepsItsVersionsAndItsLog() {
        assertThat(stored.next().version()).isEqualTo(7);
        assertThat(stored.next().keys()).isEqualTo(Map.of("image", "shop:1"));
        assertThat(stored.next().lacksDigest()).isTrue();
        assertThat(stored.kept()).extracting(Definition::digest).containsExactly("good");
        assertThat(stored.log()).extracting(Versions.Outcome::version).containsExactly(1L, 2L, 3L, 4L, 5L, 7L);
    }

    @Test
    void aVersionWithNoDigestTakesTheFirstThatIsFound() {
        Versions pinned = stored.pinned(stored.next().pinnedTo("found"))
                .pinned(stored.next().pinnedTo("later"));

        assertThat(pinned.next()).isEqualTo(stored.next().pinnedTo("found"));
        assertThat(pinned.fallback()).isEqualTo(stored.earlier());
        assertThat(new String(Json.encode(pinned), UTF_8)).doesNotContain("format");
    }

    @Test
    void itsEditsGiveWhatTheyGaveThen() {
        Versions versions = stored;
        for (String edit : EDITS.lines().toList()) {
            versions = Json.decode(edit.getBytes(UTF_8), DefinitionEdit.class)
                    .orElseThrow()
                    .applyTo(versions);
        }

        assertThat(versions.next())
                .isEqualTo(Definition.NONE.with(8, Map.of("image", "shop:3")).pinnedTo("third"));
        assertThat(versions.status()).isEqualTo(Versions.Status.SERVED);
        assertThat(versions.earlier()).isEqualTo(stored.earlier());
        assertThat(new String(Json.encode(versions), UTF_8)).doesNotContain("format");
    }
}
