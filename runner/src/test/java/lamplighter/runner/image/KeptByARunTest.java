package lamplighter.runner.image;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Json;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.RunSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guard has 128 MiB of heap for 500 runs, whatever their images and definitions hold. */
class KeptByARunTest {
    private static final int OBJECT_BYTES = 48;

    @Test
    void anImageKeepsNoneOfItsWordsVariablesOrGroups(@TempDir Path bundle) throws Exception {
        List<String> words = Collections.nCopies(15_000, "a");
        var mounts = IntStream.range(0, 1500)
                .mapToObj(i -> Map.of("source", "none", "destination", "/" + i))
                .toList();
        var user = Map.of("additionalGids", Collections.nCopies(10_000, 999));
        Files.write(
                bundle.resolve("config.json"),
                Json.encode(Map.of("process", Map.of("args", words, "env", words, "user", user), "mounts", mounts)));

        Image image = Image.ofBundle(bundle, new Layers(bundle, List.of()));

        assertThat(heapOf(image)).isLessThan(10_000);
        assertThat(image.volumes()).hasSize(1500);
        assertThat(image.<List<String>>withProcess(ImageProcess::command)).isEqualTo(words);
    }

    @Test
    void aDefinitionTakesNoMoreThanItsText() throws Exception {
        List<String> words = Collections.nCopies(15_000, "a");
        Map<String, String> variables = IntStream.range(0, 250).boxed().collect(toMap(i -> "V" + i, _ -> "b"));

        RunSpec spec = asTheGuardGetsIt(words, variables);

        assertThat(heapOf(spec)).isLessThan(34_000);
        assertThat(spec.command()).isEqualTo(words);
        assertThat(spec.variables()).isEqualTo(variables);
    }

    @Test
    void oddWordsComeBackAsTheyWere() {
        for (List<String> words :
                List.of(List.<String>of(), List.of(""), List.of("", "\u00ff", "\0 \ud83d\ude00", ""))) {
            RunSpec spec = asTheGuardGetsIt(words, Map.of("EMPTY", "", "\u00ff", "\u20ac=\n"));

            assertThat(spec.command()).isEqualTo(words);
            assertThat(spec.variables()).isEqualTo(Map.of("EMPTY", "", "\u00ff", "\u20ac=\n"));
        }
    }

    private static RunSpec asTheGuardGetsIt(List<String> words, Map<String, String> variables) {
        var sent = new RunSpec(1, null, null, words, variables, Limits.NONE, null, null);
        return Json.decode(Json.encode(sent), RunSpec.class).orElseThrow();
    }

    /** Roughly, and as if nothing were shared. The JDK's classes hide their fields, so they are judged by what they hold. */
    private static long heapOf(Object value) throws IllegalAccessException {
        if (value == null || value instanceof Enum<?>) {
            return 0;
        }
        long bytes = OBJECT_BYTES;
        if (!value.getClass().getModule().equals(Object.class.getModule())) {
            for (Field field : value.getClass().getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    bytes += heapOf(field.get(value));
                }
            }
        } else if (value instanceof Map<?, ?> map) {
            bytes += heapOf(map.keySet()) + heapOf(map.values());
        } else if (value instanceof Collection<?> all) {
            for (Object each : all) {
                bytes += heapOf(each);
            }
        } else {
            bytes += value.toString().length();
        }
        return bytes;
    }
}
