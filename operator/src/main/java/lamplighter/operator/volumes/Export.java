package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppVolume;

/**
 * An app's volume in local files, as it was at one moment after the export began.
 *
 * @param folders those that the app has now
 */
public record Export(VolumeCopy copy, List<String> folders) {
    /** @param evenIfOlder whether to take a head that is older than the last that was recorded */
    public static CompletableFuture<Export> of(
            Context context, String name, ObjectFiles files, boolean evenIfOlder, Progress progress) {
        return VolumeReport.appWithOne(context, name).thenCompose(app -> {
            ConditionCheck.require(
                    context.sender().conditions(),
                    "app " + name,
                    AppDefinitions.tagOf(app.app().ref(), app.versions()));
            List<String> folders = app.versions().next().folders();
            AppVolume recorded = app.versions().volume();
            if (recorded == null) {
                return completedFuture(of(new Download.Absent(), files, folders));
            }
            var volume = new AppVolume(
                    recorded.id(), recorded.bucket(), evenIfOlder ? Math.min(1, recorded.mark()) : recorded.mark());
            return Session.once(
                    context,
                    session -> session.roster()
                            .thenCompose(_ -> new Download(
                                            new Heads(session, volume),
                                            files,
                                            Download.Meter.showing("Fetching", progress),
                                            Download.askingOwner(
                                                    context, app.app().ref(), volume))
                                    .run())
                            .thenApply(result -> of(result, files, folders)));
        });
    }

    /** All the files of one of the {@link Orphans}. */
    public static CompletableFuture<Export> ofOrphan(Context context, String id, ObjectFiles files, Progress progress) {
        ConditionCheck.require(context.sender().conditions(), "an orphan's app", null);
        return Session.once(
                context,
                session -> Orphans.find(session, id)
                        .thenCompose(orphan -> new Download(
                                        new Heads(session, orphan.volume()),
                                        files,
                                        Download.Meter.showing("Fetching", progress),
                                        _ -> CompletableFuture.failedFuture(
                                                OperatorException.conflict("an app has taken the volume back")))
                                .run())
                        .thenApply(result -> of(result, files, List.of())));
    }

    private static Export of(Download.Result result, ObjectFiles files, List<String> folders) {
        return switch (result) {
            case Download.Copied copied -> new Export(copied.copy(), folders);
            case Download.Absent() -> new Export(new VolumeCopy(new byte[0], files), folders);
            case Download.Lost(String reason) -> throw Heads.loss(reason);
        };
    }
}
