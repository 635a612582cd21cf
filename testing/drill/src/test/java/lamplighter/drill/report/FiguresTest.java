package lamplighter.drill.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.drill.report.Story.SHOP;
import static lamplighter.drill.report.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import lamplighter.drill.CheckCommand;
import lamplighter.drill.record.Exchange.Answer;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class FiguresTest {
    private static final Answer REFUSED = Answer.failed(503, "orphan");
    private static final Answer DROPPED = Answer.failed(Answer.DROPPED, "");

    @TempDir
    Path dir;

    private final StringWriter printed = new StringWriter();

    private static double figure(JsonNode report, String path) {
        assertThat(report.at(path).isNumber()).as(path).isTrue();
        return report.at(path).asDouble();
    }

    private int check() {
        var out = new PrintWriter(printed, true);
        return new CommandLine(new CheckCommand()).setOut(out).setErr(out).execute(dir.toString());
    }

    @Test
    void darkTimeRunsFromTheDeathToTheFirstSuccessAndSplitsIntoSteps() throws IOException {
        JsonNode report = Story.ofFailover()
                .rosterDrops(18.7)
                .ask(10.4, 10.6, Kind.READ, new Answer(200, "", SHOP, "a", 1, 0, 0))
                .ask(19.1, 19.11, Kind.PROBE, REFUSED)
                .get(19.29, "b", 2, 0)
                .get(25, "b", 2, 0)
                .view(1, "c", "a/1", "c/1")
                .view(19.99, "c", "c/1")
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/p99")).isEqualTo(8.8);
        String steps = "/dark_by_action/power_off/steps_s/";
        assertThat(figure(report, steps + "last_beat_to_seal/max")).isEqualTo(8.5);
        assertThat(figure(report, steps + "seal_to_roster/max")).isEqualTo(0.2);
        assertThat(figure(report, steps + "roster_to_claim/max")).isEqualTo(0.3);
        assertThat(figure(report, steps + "claim_to_success/max")).isEqualTo(0.3);
        assertThat(figure(report, "/all_rebound_s")).isEqualTo(8.5);
        assertThat(figure(report, "/rebind_max_s")).isEqualTo(9);
        assertThat(figure(report, "/detection_max_s")).isEqualTo(10);
        assertThat(figure(report, "/dark_hostname_s/waiting_counted")).isEqualTo(9);
        assertThat(figure(report, "/moves_by_cause/from_victims")).isEqualTo(1);
        assertThat(figure(report, "/seals/of_healthy_boxes")).isZero();
    }

    @Test
    void onlyOtherStartsOnTheHeirsCoreAreTakenOffAContainersDarkTime() throws IOException {
        // The shop needs 1 s of CPU. It has 0.4 s alone, and then shares the core until the blog has had its 0.5 s.
        JsonNode report = Story.ofFailover()
                .note(new Note.BoxLoads(
                        at(0),
                        Map.of(
                                "a",
                                new Note.BoxLoad(0.9, 7),
                                "b",
                                new Note.BoxLoad(0.3, 0),
                                "c",
                                new Note.BoxLoad(0.3, 0)),
                        4))
                .note(new Note.BoxLoads(
                        at(50),
                        Map.of(
                                "a",
                                new Note.BoxLoad(0.9, 7),
                                "b",
                                new Note.BoxLoad(0.6, 300),
                                "c",
                                new Note.BoxLoad(0.4, 100)),
                        6))
                .note(new Note.AppStart(SHOP, "b", 2, 1_000_000, at(19.1), at(19.2), at(21), at(21.5)))
                .ask(19, 22, Kind.READ, new Answer(200, "", SHOP, "b", 2, 0, 2_000))
                .judge(dir)
                .json()
                .path("containers");

        assertThat(figure(report, "/orphans/0/steps_s/seal")).isEqualTo(8);
        assertThat(figure(report, "/orphans/0/steps_s/run")).isEqualTo(8.6);
        assertThat(figure(report, "/orphans/0/steps_s/listen")).isEqualTo(11);
        assertThat(figure(report, "/one_blow/all_awake_s")).isEqualTo(11.5);
        assertThat(figure(report, "/one_blow/all_awake_floor_s")).isEqualTo(10.5);
        assertThat(figure(report, "/memory_kills")).isEqualTo(2);
        assertThat(figure(report, "/busiest_over_mean/at_end/memory")).isEqualTo(1.2);
        assertThat(figure(report, "/busiest_over_mean/at_end/cpu")).isEqualTo(1.5);
    }

    @Test
    void aContainerIsDarkUntilAWriteIsSaved() throws IOException {
        JsonNode report = answeringAt20()
                .ask(20, 20.1, Kind.SAVE, REFUSED)
                .ask(20.2, 21, Kind.SAVE, new Answer(200, "", SHOP, "b", 2, 1, 0))
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/max")).isEqualTo(10.5);
        assertThat(figure(report, "/containers/orphans/0/steps_s/answer")).isEqualTo(9.5);
        assertThat(report.path("violations")).isEmpty();
    }

    @Test
    void aContainerThatAnswersButNeverSavesIsNeverBack() throws IOException {
        assertThat(figure(answeringAt20().judge(dir).json(), "/dark_s/never_back"))
                .isEqualTo(1);
    }

    @Test
    void aProbesConfirmedWriteMustNotVanish() throws IOException {
        JsonNode report = answeringAt20()
                .ask(20, 21, Kind.SAVE, new Answer(200, "", SHOP, "b", 2, 1, 0))
                .get(22, "b", 2, 0)
                .judge(dir)
                .json();

        assertThat(report.at("/violations/0/checker").asText()).isEqualTo("commits_count_once");
    }

    private static Story answeringAt20() {
        return Story.ofFailover()
                .note(new Note.UntilSaved())
                .note(new Note.BoxLoads(at(0), Map.of(), 0))
                .ask(19, 20, Kind.PROBE, new Answer(200, "", SHOP, "b", 2, 0, 0));
    }

    @Test
    void theAppsOwnStartIsTakenOffTheDarkTime() throws IOException {
        JsonNode report = Story.ofFailover()
                .ask(11, 21, Kind.PROBE, new Answer(200, "", SHOP, "b", 2, 0, 1_900))
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/p99")).isEqualTo(10.5);
        assertThat(figure(report, "/dark_s/beyond_app_start/p99")).isEqualTo(8.6);
        assertThat(figure(report, "/dark_by_event/0/histograms_ms/beyond_app_start/8600"))
                .isEqualTo(1);
    }

    @Test
    void aFailureIsAVictimsOnlyFromItsBoxsFaultUntilItCouldBeBack() throws IOException {
        JsonNode report = Story.ofFailover()
                .ask(5, 5.1, Kind.READ, REFUSED)
                .ask(10.4, 18, Kind.READ, Answer.failed(502, ""))
                .ask(19.1, 19.2, Kind.WRITE, REFUSED)
                .ask(12, 12.1, Kind.PROBE, REFUSED)
                .ask(9, 18, Kind.WEBSOCKET, Answer.failed(Answer.CUT, ""))
                .ask(30, 31, Kind.WEBSOCKET, Answer.failed(1012, ""))
                .ask(40, 40.1, Kind.READ, REFUSED)
                .fault(60, Action.POWER_OFF, "edge")
                .ask(59.9, 90, Kind.READ, Answer.failed(Answer.NO_REPLY, ""))
                .judge(dir)
                .json();

        assertThat(report.at("/failed/victims")).hasToString("{\"reads\":1,\"writes\":1,\"long\":1}");
        assertThat(report.at("/failed/bystanders")).hasToString("{\"reads\":2,\"writes\":0,\"long\":0}");
        assertThat(figure(report, "/failed/faulted_edges/reads")).isEqualTo(1);
        assertThat(figure(report, "/failed_by_event/0/victims_rps")).isEqualTo(0.05);
    }

    @Test
    void anEchoFromASealedBoxBreaksAPromiseLikeAnyOtherAnswer() throws IOException {
        Report report = Story.ofFailover()
                .ask(25, 25.1, Kind.MESSAGE, new Answer(200, "", SHOP, "a", 1, 0, 0))
                .judge(dir);

        assertThat(report.json().at("/violations/0/checker").asText()).isEqualTo("only_the_owner_answers");
    }

    @Test
    void aHostnameThatNeverRecoversCountsAtTheRunsLength() throws IOException {
        JsonNode report =
                Story.ofFailover().ask(50, 50.1, Kind.PROBE, REFUSED).judge(dir).json();

        assertThat(figure(report, "/dark_s/max")).isEqualTo(100);
        assertThat(figure(report, "/dark_s/never_back")).isEqualTo(1);
    }

    @Test
    void aProbeThatTheDrillDroppedShowsNeitherDarknessNorLight() throws IOException {
        JsonNode report = Story.ofFailover()
                .ask(15, 15.1, Kind.PROBE, REFUSED)
                .ask(50, 50, Kind.PROBE, DROPPED)
                .ask(51, 51, Kind.READ, DROPPED)
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/unmeasured")).isEqualTo(1);
        assertThat(figure(report, "/dark_s/samples")).isZero();
        assertThat(figure(report, "/requests/failed_reads")).isZero();
        assertThat(figure(report, "/requests/dropped_by_drill")).isEqualTo(1);
        check();
        assertThat(printed.toString()).contains("dropped 1 requests itself", "1 samples are missing");
    }

    @Test
    void aHostnameWithNoNewOwnerIsDarkEvenIfNobodyAsked() throws IOException {
        JsonNode report = new Story()
                .beats("a", -10, 10)
                .fault(10.5, Action.POWER_OFF, "a")
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/never_back")).isEqualTo(1);
        assertThat(figure(report, "/dark_s/at_least/max")).isEqualTo(89.5);
    }

    @Test
    void aHostnameWhoseProbeStillHangsAtTheEndIsNeverBack() throws IOException {
        JsonNode report = Story.ofFailover()
                .ask(80, 110, Kind.PROBE, Answer.failed(Answer.NO_REPLY, ""))
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/never_back")).isEqualTo(1);
    }

    @Test
    void aLateProbeGivesBoundsAndAHeldOneTheMoment() throws IOException {
        JsonNode late = Story.ofFailover().get(29.99, "b", 2, 0).judge(dir).json();
        JsonNode held = Story.ofFailover()
                .ask(18.9, 30, Kind.PROBE, new Answer(200, "", SHOP, "b", 2, 0, 0))
                .judge(dir)
                .json();

        assertThat(figure(late, "/dark_s/max")).isEqualTo(19.5);
        assertThat(figure(late, "/dark_s/at_least/max")).isEqualTo(8.5);
        assertThat(figure(held, "/dark_s/max")).isEqualTo(19.5);
        assertThat(figure(held, "/dark_s/at_least/max")).isEqualTo(19.5);
    }

    @Test
    void theDrillsOwnLossesAndALaterHiccupDoNotProlongAnOutageButAFailureOrARelapseDoes() throws IOException {
        var served = new Answer(200, "", SHOP, "a", 1, 0, 0);
        Story story = Story.ofOutage()
                .ask(17, 23, Kind.READ, served)
                .ask(22.9, 23.5, Kind.READ, served)
                .ask(30, 30.3, Kind.READ, served)
                .ask(45, 45, Kind.PROBE, DROPPED);
        String figure = "/outages/0/all_served_again_s";

        assertThat(figure(story.judge(dir).json(), figure)).isEqualTo(1.5);
        assertThat(figure(story.judge(dir).json(), "/outages/0/later_short_waits"))
                .isEqualTo(1);
        assertThat(figure(story.ask(32, 34, Kind.READ, served).judge(dir).json(), figure))
                .isEqualTo(12);
        assertThat(figure(story.ask(40, 40.1, Kind.SURVEY, REFUSED).judge(dir).json(), figure))
                .isEqualTo(18);
    }

    @Test
    void aBoxCutOffIsDarkOnlyFromItsLastAnswer() throws IOException {
        JsonNode report = Story.ofQuiet()
                .fault(10, Action.CUT_BUCKET, "a")
                .until(20)
                .get(15.99, "a", 1, 0)
                .ask(17, 17.1, Kind.PROBE, REFUSED)
                .get(20.99, "a", 1, 0)
                .judge(dir)
                .json();

        assertThat(figure(report, "/dark_s/max")).isEqualTo(5);
        assertThat(figure(report, "/moves")).isZero();
    }

    @Test
    void anOutageShowsTheLongestWaitAndWhenAllWasServedAgain() throws IOException {
        JsonNode report = Story.ofOutage()
                .ask(17, 23.5, Kind.READ, new Answer(200, "", SHOP, "a", 1, 0, 0))
                .ask(16, 21, Kind.READ, REFUSED)
                .judge(dir)
                .json();

        assertThat(figure(report, "/outages/0/away_s")).isEqualTo(12);
        assertThat(figure(report, "/outages/0/longest_read_wait_s")).isEqualTo(6.5);
        assertThat(figure(report, "/outages/0/all_served_again_s")).isEqualTo(1.5);
        assertThat(figure(report, "/outages/0/failed_reads")).isEqualTo(1);
        assertThat(figure(report, "/requests/failures/503 orphan")).isEqualTo(1);
    }

    @Test
    void anOutageEndsWithTheFirstStoredBeatIfThatComesBeforeItsAnnouncedEnd() throws IOException {
        JsonNode report = Story.ofOutage()
                .beats("a", 21, 21)
                .ask(17, 23, Kind.READ, new Answer(200, "", SHOP, "a", 1, 0, 0))
                .judge(dir)
                .json();

        assertThat(figure(report, "/outages/0/away_s")).isEqualTo(11);
        assertThat(figure(report, "/outages/0/all_served_again_s")).isEqualTo(2);
    }

    @Test
    void aLeakCountsAsGrowthButWarmingUpAndAPassingPeakDoNot() throws IOException {
        Story story = new Story(1200).beats("a", -10, 1200);
        for (int minute = 0; minute < 20; minute++) {
            long resident = minute < 3 ? 100 : minute == 16 || minute == 19 ? 900 : 400;
            story.note(new Note.Gauges(
                    at(minute * 60),
                    Role.EDGE,
                    "edge",
                    Map.of("resident_bytes", resident << 20, "live_heap_bytes", (50L + minute) << 20)));
            story.beat(minute * 60, "box" + minute, "1", "SEALED", "box/c");
        }
        story.save(dir);

        check();

        assertThat(printed.toString())
                .contains("GREW      edge live_heap_bytes in 1 of 1", "GREW      bucket objects", "none in 1 of 3");
    }

    @Test
    void aSecondClaimLosesTheRaceButAResentOneDoesNot() throws IOException {
        JsonNode report = Story.ofFailover()
                .claim(19.1, "c", 2)
                .with("outcome", "refused")
                .claim(19.2, "b", 2)
                .with("outcome", "refused")
                .judge(dir)
                .json();

        assertThat(figure(report, "/claims/lost_race_share")).isEqualTo(0.5);
    }

    @Test
    void anAttachedDrillsFaultsComeFromAFile() throws Exception {
        RecordDir record = new Story()
                .beats("a", -10, 10)
                .beats("b", -10, Story.END)
                .seal(18.5, "a", "box/c")
                .claim(19, "b", 2)
                .get(19.99, "b", 2, 0)
                .save(dir);
        Files.writeString(record.faults(), """
                {"faults": [{"at_ms": %d, "do": "power_off", "nodes": ["a"]}]}""".formatted(at(11) / 1000));

        assertThat(check()).isZero();

        assertThat(printed.toString().strip()).contains("PASS").endsWith("dark p99 9.00 s, dark max 9.00 s");
        var svg = new ByteArrayInputStream(Files.readString(record.timeline()).getBytes(UTF_8));
        assertThat(DocumentBuilderFactory.newInstance()
                        .newDocumentBuilder()
                        .parse(svg)
                        .getDocumentElement()
                        .getTextContent())
                .contains("power_off", "dark hostnames");
    }

    @Test
    void checkExits1OnABrokenPromiseAnd2WithoutARecord() throws IOException {
        assertThat(check()).isEqualTo(2);
        assertThat(printed.toString()).contains("holds no record");

        RecordDir record = Story.ofQuiet().claim(10, "b", 2).save(dir);
        assertThat(check()).isEqualTo(1);
        assertThat(printed.toString()).contains("b/b1 took slot 0 from a/a1");

        Files.writeString(record.notes(), "{\"note\": \"sta");
        assertThat(check()).isEqualTo(2);
        assertThat(printed.toString()).contains("damaged or incomplete");
    }
}
