package lamplighter.simulator.campaign;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A rule broken on purpose, as a file of {@code testing/simulator/planted}: a comment, then {@code file:}, {@code checker:},
 * {@code replace:} and {@code with:}. It only ever touches a copy of the source.
 *
 * @param file the module, and then the path below its package, as in {@code protocol/agent/Box.java}
 * @param checker the one that must catch it
 */
public record PlantedBug(String name, String file, String checker, String original, String replacement) {
    private static final Pattern FORMAT =
            Pattern.compile("(?s).*?^file: (\\S+)\nchecker: (\\S+)\nreplace: (.+?)\nwith: (.*)", Pattern.MULTILINE);

    public static List<PlantedBug> allIn(Path checkout) throws IOException {
        var bugs = new ArrayList<PlantedBug>();
        try (Stream<Path> files = Files.list(checkout.resolve("testing/simulator/planted"))) {
            for (Path file : files.sorted().toList()) {
                Matcher parts = FORMAT.matcher(Files.readString(file));
                if (!parts.matches()) {
                    throw new IOException(file + " needs the lines file:, checker:, replace: and with:, in that order");
                }
                String name = file.getFileName().toString().replace(".txt", "");
                bugs.add(new PlantedBug(name, parts.group(1), parts.group(2), parts.group(3), parts.group(4)));
            }
        }
        return bugs;
    }

    /** The kind of seed that runs its module. */
    public Trial.Size size() {
        if (checker.equals("FilesKept") || name.contains("-files-")) {
            return Trial.Size.FILES;
        }
        return file.startsWith("volume/") ? Trial.Size.VOLUME : Trial.Size.SMALL;
    }

    /** Leaves the broken classes in that folder. */
    public void compile(Path checkout, Path classes) throws IOException {
        Path source = Files.writeString(classes.resolve(Path.of(file).getFileName()), plantedIn(checkout));
        var messages = new StringWriter();
        var out = new PrintWriter(messages);
        String[] options = {
            "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", classes.toString(), source.toString()
        };
        if (ToolProvider.findFirst("javac").orElseThrow().run(out, out, options) != 0) {
            throw new IOException("testing/simulator/planted/%s.txt does not compile: %s".formatted(name, messages));
        }
    }

    /** The file's source with the bug in it. White space need not match, so the formatter cannot uproot a bug. */
    private String plantedIn(Path checkout) throws IOException {
        String module = file.substring(0, file.indexOf('/'));
        String source = Files.readString(
                checkout.resolve(module).resolve("src/main/java/lamplighter").resolve(file));
        Matcher place = Pattern.compile(original.chars()
                        .filter(c -> !Character.isWhitespace(c))
                        .mapToObj(c -> Pattern.quote(Character.toString(c)))
                        .collect(Collectors.joining("\\s*")))
                .matcher(source);
        if (place.results().count() != 1) {
            throw new IOException("%s must contain this once; update testing/simulator/planted/%s.txt: %s"
                    .formatted(file, name, original));
        }
        return place.replaceFirst(Matcher.quoteReplacement(replacement));
    }
}
