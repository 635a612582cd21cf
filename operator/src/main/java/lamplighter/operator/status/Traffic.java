package lamplighter.operator.status;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.beat.AppLoad;

/** What the boxes' latest beats say of their requests. It costs one read for each box, and no binding. */
public record Traffic(List<BoxReport> boxes) {
    /** An awake app, and the box that runs it. */
    public record App(AppLoad load, BoxReport box) {}

    public static CompletableFuture<Traffic> read(Context context, Progress progress) {
        return Session.once(context, session -> read(session, progress));
    }

    public static CompletableFuture<Traffic> read(Session session, Progress progress) {
        return session.rosterEvenIfHalted()
                .thenCompose(_ -> OwnerSurvey.begin(session, progress))
                .thenApply(survey -> new Traffic(survey.boxes()));
    }

    /** The requests a minute of the apps that the box lists, which are its busiest. */
    public static long perMinute(BoxReport box) {
        return appsOf(box).stream().mapToLong(AppLoad::perMinute).sum();
    }

    /** Busiest first. */
    public List<App> apps() {
        return boxes.stream()
                .flatMap(box ->
                        appsOf(box).stream().filter(load -> load.id() != null).map(load -> new App(load, box)))
                .sorted(Comparator.comparingInt((App app) -> -app.load().perMinute())
                        .thenComparingInt(app -> -app.load().open())
                        .thenComparing(app -> app.load().app()))
                .toList();
    }

    /** The last beat of a box that has lapsed or ended describes apps that no longer run there. */
    private static List<AppLoad> appsOf(BoxReport box) {
        return box.isRunning() ? requireNonNull(box.beat()).load().apps() : List.of();
    }
}
