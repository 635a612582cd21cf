package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    private static final String VERSIONS =
            "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>";
    private static final String MARKERS =
            "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>";
    private static final String OLD = VERSIONS + MARKERS;
    private static final String CURRENT = "<Expiration><Days>30</Days></Expiration>";
    private static final String ON = "<Status>Enabled</Status>";

    @ParameterizedTest
    @CsvSource({
        "Enabled, '', true, false",
        "Enabled, " + ON + VERSIONS + ", true, false",
        "Enabled, " + ON + MARKERS
                + "<NoncurrentVersionExpiration><NoncurrentDays>365</NoncurrentDays></NoncurrentVersionExpiration>, true, false",
        "Suspended, '', false, false",
        "Enabled, " + ON + "<Filter/>" + OLD + ", false, false",
        "Enabled, " + ON + "<Prefix>prod/</Prefix>" + OLD + ", false, false",
        "Enabled, " + ON + "<Filter><Prefix>prod/apps/</Prefix></Filter>" + OLD + ", true, false",
        "Enabled, <Status>Disabled</Status>" + OLD + CURRENT + ", true, false",
        "Enabled, " + ON + "<Filter><Tag><Key>k</Key></Tag></Filter>" + OLD + CURRENT + ", true, false",
        "'', " + ON + "<Filter><Prefix>logs/</Prefix></Filter>" + CURRENT + ", false, false",
        "'', " + ON + "<Filter><And><Prefix>prod/apps/1</Prefix></And></Filter>" + CURRENT + ", false, true",
        "'', " + ON + "<Prefix>prod/state/</Prefix>" + CURRENT + ", false, true",
        "'', " + ON + CURRENT + ", false, true",
        "'', " + ON + "<Transition><StorageClass>GLACIER</StorageClass></Transition>, false, true",
        "'', " + ON + "<Transition><StorageClass>INTELLIGENT_TIERING</StorageClass></Transition>, false, true",
        "'', " + ON + MARKERS + ", false, false"
    })
    void onlyRulesThatCoverTheClustersObjectsCount(String versioning, String rule, boolean piles, boolean loses) {
        var retention = Retention.parse(
                ("<VersioningConfiguration><Status>" + versioning + "</Status></VersioningConfiguration>")
                        .getBytes(UTF_8),
                ("<LifecycleConfiguration><Rule>" + rule + "</Rule></LifecycleConfiguration>").getBytes(UTF_8),
                "<None/>".getBytes(UTF_8),
                "prod/");
        assertThat(retention.keepsOldVersions()).isEqualTo(piles);
        assertThat(retention.losesObjects()).hasSize(loses ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({
        "1, <Days>1</Days>, false",
        "14, <Days>1</Days>, true",
        "1, <Days>30</Days>, true",
        "1, <Years>1</Years>, true"
    })
    void versionsPileUpIfARuleOrALockKeepsThemOverADay(int days, String locked, boolean piles) {
        var retention = Retention.parse(
                ("<V>" + ON + "</V>").getBytes(UTF_8),
                ("<L><Rule>" + ON + OLD.replace(">1<", ">" + days + "<") + "</Rule></L>").getBytes(UTF_8),
                ("<O><Rule><DefaultRetention><Mode>GOVERNANCE</Mode>" + locked + "</DefaultRetention></Rule></O>")
                        .getBytes(UTF_8),
                "prod/");
        assertThat(retention.keepsOldVersions()).isEqualTo(piles);
    }
}
