package lamplighter.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Freezes what processes of different releases tell each other in an upgrade. {@code FormatTest} has the types that the bucket holds too. */
class UpgradeFormatTest {
    private static final List<String> ROOTS = List.of(
            "node.upgrade.Message",
            "box.BoxUpgrade$Offer",
            "box.BoxUpgrade$State",
            "box.Note",
            "edge.EdgeUpgrade$Offer",
            "edge.EdgeUpgrade$State",
            "edge.EdgeUpgrade$TookOver",
            "runner.guard.ToGuard");

    private final Map<Class<?>, String> shapes = new HashMap<>();

    @Test
    void theMessagesKeepTheirNamesAndFields() throws Exception {
        for (String root : ROOTS) {
            describe(Class.forName("lamplighter." + root));
        }
        String now = shapes.values().stream().sorted().collect(Collectors.joining("\n", "", "\n"));

        try (var frozen = getClass().getResourceAsStream("/upgrade-format.txt")) {
            assertThat(frozen)
                    .as(
                            "a new field must be nullable; any other change needs a new Message.FORMAT. They are now:%n%s",
                            now)
                    .hasContent(now);
        }
    }

    private void describe(Type type) {
        if (type instanceof ParameterizedType generic) {
            Stream.of(generic.getActualTypeArguments()).forEach(this::describe);
        } else if (type instanceof Class<?> own && isFrozenHere(own) && !shapes.containsKey(own)) {
            Stream<?> parts = own.isEnum()
                    ? Stream.of(own.getEnumConstants())
                    : all(own.getRecordComponents())
                            .map(field -> field.getGenericType().getTypeName().replaceAll("\\w+\\.", "") + " "
                                    + field.getName());
            shapes.put(own, own.getName().replace("lamplighter.", "") + " " + parts.toList());
            all(own.getRecordComponents()).forEach(field -> describe(field.getGenericType()));
            all(own.getPermittedSubclasses()).forEach(this::describe);
        }
    }

    /** A guard is set up only by the release that started it. */
    private static boolean isFrozenHere(Class<?> type) {
        return type.getName().contains("RevisionClock$")
                || type.getName().matches("lamplighter\\.(?!protocol\\.state\\.|runner\\.guard\\.ToGuard\\$Setup).*");
    }

    private static <T> Stream<T> all(T[] orNull) {
        return Stream.ofNullable(orNull).flatMap(Stream::of);
    }
}
