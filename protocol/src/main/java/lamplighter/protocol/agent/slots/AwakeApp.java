package lamplighter.protocol.agent.slots;

import java.util.Optional;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.beat.AppLoad;

/**
 * An app that has a run on this box, and no trouble.
 *
 * @param definition that of its run
 * @param next that of its next run, which differs once a version has been set
 * @param fetchesDefault whether the box has an image that must be fetched for versions that name none
 */
public record AwakeApp(AppRef app, Definition definition, Definition next, AppLoad load, boolean fetchesDefault) {
    int slot() {
        return load.slot();
    }

    /** An heir of an older release would not know what to fetch. */
    AwakeApp inFormat(int format) {
        return new AwakeApp(app, definition, next, load, fetchesDefault && format >= Format.V5);
    }

    /** Empty unless there is a build to fetch. */
    Optional<AppImage> image() {
        return imageOf(definition);
    }

    /** Empty unless its next run needs another build. */
    Optional<AppImage> nextImage() {
        return imageOf(next)
                .filter(image -> image().filter(own -> own.digest().equals(image.digest()))
                        .isEmpty());
    }

    private Optional<AppImage> imageOf(Definition version) {
        if (version.image().isEmpty() && fetchesDefault) {
            return Optional.of(
                    AppImage.ofTheBox(app, load.perMinute(), !version.folders().isEmpty()));
        }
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
