package lamplighter.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import lamplighter.e2e.containers.TestImages;
import lamplighter.e2e.tools.Tools;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Types the commands of a page, and expects the output that it shows, in which "…" stands for anything. The
 * page's first console block is for one terminal, and the rest for another.
 */
class TutorialIT {
    private static final String PROMPT = "$ ";

    /** Any command shows such a line once it has taken a second. */
    private static final Pattern PROGRESS = Pattern.compile("(?m)^.* \\[[#-]{30}] [\\d,]+/[\\d,]+\n");

    @TempDir
    Path dir;

    private final int port = PortBlocks.claim();
    private final List<Daemon> terminals = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"docs/tutorial.md", "README.md"})
    void eachCommandPrintsWhatThePageShows(String page) throws IOException {
        TestImages.assumeContainersCanRun();
        List.of("curl", "jq", "sqlite3").forEach(Tools::find);
        Files.createSymbolicLink(dir.resolve("bin"), Tools.CHECKOUT.resolve("bin"));
        List<String> blocks = Pattern.compile("(?s)```console\n(.*?)```")
                .matcher(Files.readString(Tools.CHECKOUT.resolve(page)))
                .results()
                .map(block -> block.group(1))
                .toList();
        String first = blocks.getFirst();
        String second = String.join("", blocks.subList(1, blocks.size()));

        Daemon up = terminal("first", "exec " + commands(first));
        await().atMost(Cluster.PATIENCE.multipliedBy(3))
                .until(() -> !up.process().isAlive() || up.log().matches(output(first)));
        assertThat(up.log()).matches(output(first));

        Daemon reader = terminal("second", commands(second));
        await().atMost(Cluster.PATIENCE.multipliedBy(5))
                .until(() -> !reader.process().isAlive());
        assertThat(comparable(PROGRESS.matcher(reader.log()).replaceAll(""))).matches(output(second));
        assertThat(up.terminate()).isZero();
    }

    @AfterEach
    void closeTerminals() {
        terminals.forEach(Daemon::powerOff);
    }

    private Daemon terminal(String name, String script) {
        Path log = dir.resolve(name + ".log");
        Process shell = new Launcher(dir, Map.of("LAMPLIGHTER_PORT", Integer.toString(port)))
                .start(List.of("bash", "-c", script.replace("127.0.0.1:8080", "127.0.0.1:" + port)), log);
        terminals.add(new Daemon(name, shell, "", "", log));
        return terminals.getLast();
    }

    private static String commands(String transcript) {
        return transcript
                .lines()
                .filter(line -> line.startsWith(PROMPT))
                .map(line -> line.substring(PROMPT.length()))
                .collect(joining("\n"));
    }

    /** As a regular expression. */
    private static String output(String transcript) {
        String shown =
                transcript.lines().filter(line -> !line.startsWith(PROMPT)).collect(joining("\n", "", "\n"));
        return Pattern.compile("…")
                .splitAsStream(comparable(shown))
                .map(Pattern::quote)
                .collect(joining(".*?", "(?s)", ""));
    }

    /**
     * Boxes' names and generations differ from run to run, so they are numbered in the order in which they first
     * appear. That still shows whether each answer came from the same box as the last.
     */
    private static String comparable(String text) {
        Pattern varying = Pattern.compile("box-\\d|\"generation\":\\d+");
        List<String> seen = varying.matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
        return varying.matcher(text).replaceAll(each -> "#" + seen.indexOf(each.group()));
    }
}
