package lamplighter.cli.up;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Commands as a user would type them. */
final class Shell {
    private Shell() {}

    static String quote(String word) {
        return word.matches("[\\w./:=@,+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    static String lamplighter(List<String> arguments) {
        return Stream.concat(Stream.of(Processes.launcher()), arguments.stream())
                .map(Shell::quote)
                .collect(Collectors.joining(" "));
    }
}
