package lamplighter.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.warden.placement.Rendezvous;
import lamplighter.protocol.warden.placement.Wardens;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Freezes format 3. Once it is released, nothing here may change without a new format. */
class FormatTest {
    private static final String PROFILE = """
            {"box":"b1","pool":"dc","address":"10.0.0.1:7000","key":"k","weight":2.0,"version":"0.1.0","capacity":[0,0]}""";
    private static final String MEMBER = """
            {"number":7,"incarnation":"i1","admitted":5,"profile":%s,"state":"SERVING"}""".formatted(PROFILE);
    private static final String DEPARTURE = """
            {"number":3,"box":"b0","incarnation":"i0","epoch":5,"at":1800000000000,"cause":"silent","crashed":true}""";
    private static final String SETTINGS = """
            {"leaseMillis":0,"budget":3000,"rebalance":true,"witness":false}""";
    private static final String BEAT = """
            {"incarnation":"i1","sequence":9,"profile":%s,"state":"SEALED","leaseMillis":8000,"admitted":5,\
            "follows":["i0"],"strikes":1,"uptimeMillis":60000,"load":{"slots":2,"digest":12,\
            "usage":{"limits":[3000,1000,100,500,0],"slots":[[1,[80,20,2,1,900],60,0]],"refused":0},\
            "starts":{"proven":true},"kept":[{"slot":1,"heir":8,"touched":0}],"news":5},\
            "witnesses":{"number":4,"edges":["e1/r"],"leaseMillis":3500,"rideMillis":60000,"onlyToRide":false},\
            "verdict":{"write":"w","cause":"silent","crashed":true}}""".formatted(PROFILE);

    record Golden(Class<?> type, String text) {}

    static Stream<Golden> goldens() {
        return Stream.of(
                new Golden(Cluster.class, """
                        {"format":3,"id":"c"}"""),
                new Golden(Settings.class, SETTINGS.replace("}", ",\"orphanWaitMillis\":15000,\"retryReads\":true}")),
                new Golden(Beat.class, BEAT),
                new Golden(Beat.class, BEAT.replace("\"verdict\"", """
        "sent":[{"revision":12,"afterMillis":2300}],"verdict\"""")),
                new Golden(Binding.class, """
                        {"slot":4,"generation":3,"claims":2,"ceiling":0,"sequence":8,"claim":6,"write":"w","ownersWrite":"v",\
                        "owner":{"box":"b1","incarnation":"i1","number":7,"admitted":5},"cause":"first placed","since":1000,\
                        "orders":[{"type":"Fence","app":"ID","version":9,"hostnames":["a.test"]},{"type":"HandOver"}],\
                        "failedStarts":{"ID":{"app":"shop","boxes":["b2"],"at":900}},\
                        "suspicion":{"chain":[{"box":"b0","incarnation":"i0","at":900,"silent":true}],"among":["ID"],\
                        "trial":{"apps":{"ID":"shop"},"decisive":true,"age":3},"heldBack":{"ID":{"app":"shop","chain":[],"age":3,"forGood":true}}},\
                        "fences":{"all":2,"apps":{"ID":5}},\
                        "state":{"recent":{"ID":{"app":"shop","bytes":"AQI="}},"pages":[["ID",0,"3-7-0123456789abcdef",true,false]]}}""".replace("ID", "a".repeat(32))),
                new Golden(Binding.class, """
                        {"slot":4,"generation":3,"claims":2,"ceiling":0,"sequence":8,"claim":6,"write":"w","ownersWrite":"v",\
                        "cause":"first placed","since":1000,\
                        "orders":[{"type":"Restart","app":"ID","request":"","lull":{"app":"ID","urgent":true}}],"declined":["ID"],\
                        "suspicion":{"chain":[{"box":"b0","incarnation":"i0","at":900,"silent":true}]},\
                        "fences":{"all":2,"apps":{"ID":5},"done":[-7]},\
                        "state":{"recent":{"ID":{"app":"shop","bytes":"AQI="}},"pages":[["ID",0,"3-7-0123456789abcdef",true,false]]}}""".replace("ID", "a".repeat(32))),
                new Golden(Roster.class, """
                        {"epoch":5,"floor":0,"settings":%s,"halt":"why","admissions":7,"members":[%s],"heirs":[7,0],\
                        "touched":{"1":4},"drained":["b2"],"departures":[%s],\
                        "classes":[{"of":{"constraint":{"pools":["eu"],"labels":{"disk":"ssd"}},"apart":true},"slots":[1]}]}""".formatted(SETTINGS, MEMBER, DEPARTURE)),
                new Golden(RosterHead.class, """
                        {"cluster":"c","floor":0,"revision":12,"writes":["v","w"],"epoch":5,"digest":"d",\
                        "snapshot":{"epoch":4,"id":"s"},"steps":[{"at":1800000000000,"change":{"left":[%s],\
                        "joined":[%s],"states":{"2":"DRAINING"},"heirs":[0,7],"slots":2,"touched":[1],\
                        "drained":{"b2":true},"settings":%s,"halt":"why","floor":4}}]}""".formatted(DEPARTURE, MEMBER, SETTINGS)),
                new Golden(RosterHead.Step.class, """
                        {"at":1800000000000,"change":{"slots":2,"blanks":{"from":1,"write":"w","at":1800000000000,"listsTags":false}}}"""),
                new Golden(RosterHead.Step.class, """
                        {"at":1800000000000,"change":{"standbys":[0,7,1,-7]}}"""),
                new Golden(EdgeDirectory.Listing.class, """
                        {"write":"w","edges":[{"name":"e1","pool":"dc","key":"k","format":3}]}"""),
                new Golden(EdgeDirectory.Listing.class, """
                        {"write":"w","edges":[{"name":"e1","pool":"dc","key":"k","format":3}],"seen":{"e1":1800000000000}}"""),
                new Golden(EdgeDirectory.Listing.class, """
                        {"write":"w","edges":[],"reports":{"e1":{"at":1800000000000,"floor":0,"unreached":[7],"seconds":[2]}}}"""),
                new Golden(ToBox.class, """
                        {"type":"Hint","serial":2,"epoch":5,"wanted":[],"catalog":9,"reach":{"works":true,"blamed":false,"pace":"USUAL","edges":2}}"""),
                new Golden(ToEdge.class, """
                        {"type":"Word","hint":2,"leaseMillis":7000,"epoch":5,"held":[],"dropped":[],\
                        "bucketAgeMillis":40,"readsFail":false,"catalog":9,"edges":2}"""),
                new Golden(ToEdge.class, """
                        {"type":"Ping"}"""),
                new Golden(ToBox.class, """
                        {"type":"Hello","incarnation":"i1","edge":"e1/r","pool":"dc"}"""),
                new Golden(ToBox.class, """
                        {"type":"Hint","serial":2,"epoch":5,"wanted":[4],"catalog":9,"reach":{"works":false,"blamed":false,"pace":"USUAL","edges":0}}"""),
                new Golden(ToBox.class, """
                        {"type":"Vouch","term":4,"serial":6,"lineup":1}"""),
                new Golden(ToBox.class, """
                        {"type":"Withdrawal","box":"b1","incarnation":"i1","term":4,"beat":9}"""),
                new Golden(ToBox.class, """
                        {"type":"Silent","box":"b1"}"""),
                new Golden(ToEdge.class, """
                        {"type":"Revocation","box":"b1","incarnation":"i1","epoch":3,"term":4,"leaseMillis":1000}"""),
                new Golden(ToEdge.class, """
                        {"type":"VouchRequest","term":4,"serial":6,"leaseMillis":1000,"beat":9,\
                        "lineup":{"seats":[{"edge":"e1/r","since":1}]},"oldestTerm":4}"""),
                new Golden(ToEdge.class, """
                        {"type":"Word","hint":2,"leaseMillis":7000,"epoch":5,\
                        "held":[[4,3,1,2,false,7]],"dropped":[1],"bucketAgeMillis":40,"readsFail":false,"catalog":9,"edges":2}"""));
    }

    @ParameterizedTest
    @MethodSource("goldens")
    void isReadAndWrittenUnchanged(Golden golden) {
        assertThat(rewritten(golden.text(), golden.type())).isEqualTo(golden.text());
    }

    @ParameterizedTest
    @MethodSource("goldens")
    void aFieldFromALaterReleaseIsSkipped(Golden golden) {
        assertThat(rewritten(golden.text().replaceFirst("}$", ",\"later\":[1]}"), golden.type()))
                .isEqualTo(golden.text());
    }

    @ParameterizedTest
    @MethodSource("goldens")
    void aTruncatedOrEmptiedObjectIsCorrupt(Golden golden) {
        for (String text : List.of(
                "", "{}", "null", "[]", golden.text().substring(0, golden.text().length() - 1))) {
            assertThat(Json.decode(text.getBytes(UTF_8), golden.type())).isEmpty();
        }
    }

    @Property(tries = 300)
    void noBytesDecodeToABindingByAccident(@ForAll byte[] bytes) {
        assertThat(Binding.decode(4, bytes)).isEmpty();
    }

    @Test
    void aBeatsSizeGivesItsState() {
        Beat beat = Beat.decode(stored(BEAT, Beat.class)).orElseThrow();

        assertThat(beat.replacing(null).key()).isEqualTo("beats/b1");
        assertThat(beat.evicted("w", "x").replacing(null).body().length % 16).isEqualTo(5);
        assertThat(beat.replacing(null).body().length % 16).isEqualTo(6);
        assertThat(beat.collected("w").replacing(null).body().length % 16).isEqualTo(7);
        assertThat(beat.replacing(null).body().length / 16 % 8).as("its news").isEqualTo(5);
        assertThat(Beat.decode(beat.replacing(null).body())).contains(beat);
    }

    @Test
    void anyOtherFormatIsRefused() {
        assertThat(new Cluster(2, "c").objection()).contains("format 2", "cluster upgrade");
        assertThat(new Cluster(3, "c").objection()).isNull();
        assertThat(new Cluster(4, "c").objection()).isNull();
        assertThat(new Cluster(6, "c").objection()).contains("format 6", "upgrade Lamplighter");
    }

    @Test
    void aSlotInAWordMayLackItsClaimOrHaveMore() {
        assertThat(Json.decode("[4,3,1,2,false]".getBytes(UTF_8), ToEdge.Held.class))
                .contains(new ToEdge.Held(4, 3, 1, 2, false, null));
        assertThat(Json.decode("[4,3,1,2,false,7,8]".getBytes(UTF_8), ToEdge.Held.class))
                .contains(new ToEdge.Held(4, 3, 1, 2, false, 7L));
    }

    @Test
    void aRecordThatStatesItsFormatItselfDoesSoOnce() {
        var edge = new EdgeProfile("e", "p", "k", 4, true, "e:7000", "admin:1");

        assertThat(new String(Json.encode(edge), UTF_8)).containsOnlyOnce("format");
        assertThat(Json.decode(Json.encode(edge), EdgeProfile.class)).contains(edge);
    }

    record Grown(
            String old,
            @Format4 @Nullable String text,
            @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) List<Grown> items) {}

    @Test
    void aRecordStatesFormat4OnlyWhileItUsesANewField() {
        var plain = new Grown("a", null, List.of());
        var grown = new Grown("a", "b", List.of(plain));

        assertThat(new String(Json.encode(plain), UTF_8)).isEqualTo("{\"old\":\"a\"}");
        assertThat(new String(Json.encode(grown), UTF_8))
                .isEqualTo("{\"old\":\"a\",\"text\":\"b\",\"items\":[{\"old\":\"a\"}],\"format\":4}");
        assertThat(Json.decode(Json.encode(grown), Grown.class)).contains(grown);
    }

    record GrownAgain(
            @Format4 @Nullable String earlier,
            @Format5 @Nullable String later) {}

    @Test
    void aRecordStatesTheNewestFormatThatItUses() {
        assertThat(Json.formatOf(Json.encode(new GrownAgain("a", null)))).contains(4);
        assertThat(Json.formatOf(Json.encode(new GrownAgain("a", "b")))).contains(5);
        assertThat(Json.formatOf(Json.encode(new GrownAgain(null, "b")))).contains(5);
    }

    @ParameterizedTest
    @MethodSource("goldens")
    void anObjectOfALaterFormatIsNotDecoded(Golden golden) {
        if (golden.type() != Cluster.class) {
            assertThat(Json.decode(
                            golden.text().replaceFirst("}$", ",\"format\":6}").getBytes(UTF_8), golden.type()))
                    .isEmpty();
        }
    }

    @Test
    void thePlacementHashIsFrozen() {
        assertThat(Hashes.mix(0)).isEqualTo(0xe220a8397b1dcdafL); // The first output of SplitMix64 from seed 0.
        assertThat(Rendezvous.score(12, Hashes.of("box-1"))).isEqualTo(-5151629827238516021L);
        assertThat(Beat.Load.digestOf(0)).isEqualTo(0xe220a8);
        assertThat(Fleets.placed(4, 12).heirs().toArray()).containsExactly(4, 1, 2, 2, 3, 2, 3, 4, 3, 4, 1, 1);
        assertThat(Wardens.of(Fleets.placed(9, 0)).stream().map(Member::number)).containsExactly(5, 7, 6);
    }

    private static String rewritten(String text, Class<?> type) {
        String written =
                new String(Json.encode(Json.decode(stored(text, type), type).orElseThrow()), UTF_8);
        return written.replaceFirst(",\"checksum\":\"[0-9a-f]{8}\"}$", "}");
    }

    private static byte[] stored(String text, Class<?> type) {
        return Checksum.Required.class.isAssignableFrom(type)
                ? Checksum.addTo(text.getBytes(UTF_8))
                : text.getBytes(UTF_8);
    }
}
