package lamplighter.drill.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.drill.scenario.BadInput;

/** No test may change the machine's own network, so a box with containers starts only under {@code testing/isolated}. */
public final class TestNetwork {
    private TestNetwork() {}

    /** @throws BadInput if these arguments ask for containers, and this process is not isolated */
    public static void requireFor(List<String> arguments) {
        if (arguments.stream().anyMatch(word -> word.matches("--app-(runtime|image)(=.*)?"))) {
            require();
        }
    }

    /** @throws BadInput if this process is not isolated */
    public static void require() {
        try {
            String namespace =
                    Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
            if (!namespace.equals(System.getenv("TEST_NETWORK"))) {
                throw new BadInput("a box with containers would change this machine's links and firewall rules;"
                        + " put testing/isolated before the command");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
