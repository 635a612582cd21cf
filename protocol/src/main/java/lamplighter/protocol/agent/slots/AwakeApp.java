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
 * @param next that of its next run, which differs once a version has been set
 */
public record AwakeApp(AppRef app, Definition definition, Definition next, AppLoad load) {
    int slot() {
        return load.slot();
    }

    /** Empty unless there is a build to fetch. */
    Optional<AppImage> image() {
        return imageOf(definition);
    }

    /** Empty unless its next run needs another build. */
    Optional<AppImage> nextImage() {
        return imageOf(next).filter(image -> !image.digest().equals(definition.digest()));
    }

    private Optional<AppImage> imageOf(Definition version) {
        return Optional.ofNullable(version.digest())
                .flatMap(digest -> version.image()
                        .map(image -> new AppImage(
                                app,
                                image,
                                digest,
                                load.perMinute(),
                                !version.folders().isEmpty())));
    }
}
