package lamplighter.runner.image;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** The system and the processor that an image is for, as OCI names them. A part that an image leaves out is empty, and fits any box. */
record Platform(String system, String processor, String variant) {
    private static final int LONGEST_NAME = 20;
    private static final int MOST_NAMED = 6;

    /** The box's own comes first. */
    private static final List<String> PROCESSORS =
            System.getProperty("os.arch").equals("aarch64") ? List.of("arm64", "arm", "") : List.of("amd64", "386", "");

    /** Of those that {@link #fits}. Within a processor, the plainest variant is sure to run. */
    static final Comparator<Platform> BEST_FIRST = Comparator.<Platform>comparingInt(
                    platform -> PROCESSORS.indexOf(platform.processor))
            .thenComparing(Platform::variant);

    /** @param json an image's config, or the platform of an entry in an index */
    static Platform of(JsonNode json) {
        return new Platform(name(json, "os"), name(json, "architecture"), name(json, "variant"));
    }

    private static String name(JsonNode json, String field) {
        return Ascii.truncate(json.path(field).asText(), LONGEST_NAME, "").replaceAll("\\W", "?");
    }

    boolean fits() {
        return (system.isEmpty() || system.equals("linux")) && PROCESSORS.contains(processor);
    }

    static IOException noneFits(List<Platform> offered) {
        String names = offered.stream()
                .filter(platform -> !platform.system.equals("unknown")) // Attestations.
                .map(platform -> platform.system + "/" + platform.processor)
                .distinct()
                .limit(MOST_NAMED)
                .collect(Collectors.joining(", "));
        return new IOException("it is built for " + (names.isEmpty() ? "no platform" : names)
                + ", and this box is linux/" + PROCESSORS.getFirst());
    }
}
