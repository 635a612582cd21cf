package lamplighter.protocol.agent.slots;

import java.util.Optional;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.beat.AppLoad;

/**
 * An app that has a run on this box, and no trouble.
 *
 * @param definition that of its run
 */
public record AwakeApp(AppRef app, Definition definition, AppLoad load) {
    int slot() {
        return load.slot();
    }

    /** Empty unless there is a build to fetch. */
    Optional<AppImage> image() {
        return Optional.ofNullable(definition.digest())
                .flatMap(digest -> definition.image().map(image -> new AppImage(app, image, digest, load.perMinute())));
    }
}
