package lamplighter.protocol.state.app;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The build that an awake app runs.
 *
 * @param perMinute the app's requests, by which its image takes its turn
 */
public record AppImage(
        AppRef app,
        String image,
        String digest,
        int perMinute,
        @Nullable Boolean hasVolume) {
    /** What a box has or lacks. The digest is not enough, since each repository must show that it has the build. */
    public String key() {
        return digest + " " + image.replace("{id}", app.id().text()).replace("{app}", app.name());
    }

    /** All that a fetch needs. */
    public Definition asDefinition() {
        return new Definition(0, new TreeMap<>(Map.of("image", image)), digest);
    }
}
