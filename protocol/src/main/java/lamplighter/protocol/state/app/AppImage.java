package lamplighter.protocol.state.app;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The build that an awake app runs.
 *
 * @param image empty for the {@linkplain #ofTheBox box's own}, and {@code digest} then only tells one app's from another's
 * @param perMinute the app's requests, by which its image takes its turn
 */
public record AppImage(
        AppRef app,
        String image,
        String digest,
        int perMinute,
        @Nullable Boolean hasVolume) {
    /** That of an app whose version names none. Each box has its own {@code --app-image}, and looks it up for itself. It needs format 5. */
    public static AppImage ofTheBox(AppRef app, int perMinute, boolean hasVolume) {
        return new AppImage(app, "", "default:" + app.id().text(), perMinute, hasVolume);
    }

    /** What a box has or lacks. The digest is not enough, since each repository must show that it has the build. */
    public String key() {
        return digest + " " + image.replace("{id}", app.id().text()).replace("{app}", app.name());
    }

    /** All that a fetch needs. */
    public Definition asDefinition() {
        return image.isEmpty() ? Definition.NONE : new Definition(0, new TreeMap<>(Map.of("image", image)), digest);
    }
}
