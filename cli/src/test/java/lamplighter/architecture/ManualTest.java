package lamplighter.architecture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** People follow the manual's links, and paste its commands as they stand. */
class ManualTest {
    private static final Path ROOT = Path.of("..");
    private static final Set<String> NOT_SOURCES =
            Set.of(".git", ".tools", ".lamplighter", "target", "node_modules", "__pycache__", "out", "demo");

    @Test
    void everyLinkLeadsToAFileAndItsHeading() throws IOException {
        var broken = new ArrayList<String>();
        for (Path page : pages()) {
            for (String link : find("]\\((?!https?:)([^)\\s]+)\\)", prose(page))) {
                if (!exists(
                        link.startsWith("#")
                                ? page + link
                                : page.resolveSibling(link).toString())) {
                    broken.add(page + ": " + link);
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void everyPageThatTheCodeNamesExists() throws IOException {
        var broken = new ArrayList<String>();
        for (Path source : filesIn(ROOT.toFile()).filter(file -> !isPage(file)).toList()) {
            String text = new String(Files.readAllBytes(source), UTF_8);
            for (String name : find("(?<![\\w/])(docs/[\\w-]+\\.md(#[\\w-]+)?)", text)) {
                if (!exists(ROOT.resolve(name).toString())) {
                    broken.add(source + ": " + name);
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void theChartShowsTheFiguresOfItsTable() throws IOException {
        Process chart = new ProcessBuilder("python3", "-B", "-m", "bench.chart")
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(ROOT.resolve("docs/images/dark-time.svg"))
                .as("python3 -m bench.chart >docs/images/dark-time.svg")
                .hasContent(new String(chart.getInputStream().readAllBytes(), UTF_8));
    }

    @Test
    void noTokenIsAmongAProgramsArguments() throws IOException {
        for (Path page : pages()) {
            if (!page.startsWith(ROOT.resolve("journal"))) {
                assertThat(Files.readAllLines(page))
                        .as("%s", page)
                        .noneMatch(line -> line.matches(".*curl .*Bearer.*"));
            }
        }
    }

    /** They are leftovers after a conversion, but the live cluster after an init or a restore. */
    @Test
    void noStepDeletesAFolderOfTheBucket() throws IOException {
        for (Path page : pages()) {
            assertThat(find("(?m)^(\\d+\\. .*(\\n +.*)*)", prose(page)))
                    .as("%s", page)
                    .noneMatch(step -> step.matches(
                            "(?is).*\\b(delete|remove|empty)\\b[^.]*`(apps|catalog|state|rosters|beats)/`.*"));
        }
    }

    private static boolean exists(String target) throws IOException {
        String[] parts = target.split("#", 2);
        Path file = Path.of(parts[0]);
        return Files.exists(file) && (parts.length == 1 || anchors(file).contains(parts[1]));
    }

    /** As GitHub makes them from the headings. */
    private static List<String> anchors(Path page) throws IOException {
        return find("(?m)^#+ (.*)", prose(page)).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String prose(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?ms)^```.*?^```", "");
    }

    private static List<String> find(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(each -> each.group(1))
                .toList();
    }

    private static List<Path> pages() {
        List<Path> pages = filesIn(ROOT.toFile()).filter(ManualTest::isPage).toList();
        assertThat(pages).contains(ROOT.resolve("docs/tutorial.md"));
        return pages;
    }

    private static boolean isPage(Path file) {
        return file.toString().endsWith(".md");
    }

    private static Stream<Path> filesIn(File folder) {
        return Stream.ofNullable(folder.listFiles())
                .flatMap(Stream::of)
                .filter(file -> !NOT_SOURCES.contains(file.getName()))
                .flatMap(file -> file.isFile() ? Stream.of(file.toPath()) : filesIn(file));
    }
}
