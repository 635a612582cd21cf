package lamplighter.runner.image;

import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import lamplighter.protocol.state.app.DefinitionKeys;

/** Picks the port for visitors among those that an image exposes. It makes no wider guess, which could publish an admin port. */
final class ExposedPorts {
    private static final int SSH = 22;

    private ExposedPorts() {}

    /** @param exposed as an image's configuration names them, such as {@code 80/tcp} */
    static OptionalInt forVisitors(Collection<String> exposed) {
        List<Integer> ports = exposed.stream()
                .map(port -> port.replaceFirst("/tcp$", ""))
                .filter(DefinitionKeys::isPort)
                .map(Integer::valueOf)
                .filter(port -> port != SSH)
                .distinct()
                .toList();
        return ports.size() == 1
                ? OptionalInt.of(ports.getFirst())
                : IntStream.of(8080, 80).filter(ports::contains).findFirst();
    }
}
