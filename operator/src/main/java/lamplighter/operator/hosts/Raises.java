package lamplighter.operator.hosts;

import com.google.common.primitives.ImmutableIntArray;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;

/**
 * Puts the apps that take hostnames above the catalog's mark, and so above every generation that those hostnames have had
 * (rule 10). It changes an app's offset, so no slot changes hands and no app restarts.
 *
 * <p>Edges hear of the offset at different times. So before an app that they may know is raised, its binding's ceiling is lifted:
 * the next owner is then high enough even for an edge that has the old offset. A new app's binding needs no write.
 */
final class Raises {
    /** A wildcard's app is raised whenever a name falls to it, and this spares most of those a write. */
    private static final long HEADROOM = 100;

    /** An older reading is safe too, but would raise an app further than it need be. */
    private static final Duration READINGS_KEPT = Duration.ofMinutes(1);

    /** No later version of the binding has lower numbers. */
    private record Reading(long generation, long claims) {
        static final Reading LEAST = new Reading(0, 0);
    }

    private final Session session;
    private final Map<Integer, Reading> readings = new HashMap<>();
    private LocalTick readSince = LocalTick.LONG_AGO;
    private long readUnderRecovery;

    Raises(Session session) {
        this.session = session;
    }

    /** Call it before the draft's new slots are opened. */
    CompletableFuture<Void> apply(CatalogDraft draft, Progress progress) {
        long recovered = draft.stored().head().recovered();
        if (recovered != readUnderRecovery || session.context().elapsed(readSince, READINGS_KEPT)) {
            readings.clear();
            readSince = session.context().now();
            readUnderRecovery = recovered;
        }
        int open = session.rosters().roster().slots();
        draft.dealer().dealtSlots().stream()
                .filter(slot -> slot >= open)
                .forEach(slot -> readings.put(slot, Reading.LEAST));
        if (draft.totals().mark() == 0) {
            return Futures.done();
        }
        var bySlot = new TreeMap<Integer, ImmutableIntArray.Builder>();
        List<String> names = draft.changed().names();
        for (int number : draft.toRaise().toArray()) {
            AppRow app = draft.app(names.get(number));
            // One that is moving is raised when it arrives.
            if (app != null && app.status() != AppRow.Status.MOVING && !app.isDeleting()) {
                bySlot.computeIfAbsent(app.slot(), _ -> ImmutableIntArray.builder())
                        .add(number);
            }
        }
        return session.each(
                bySlot.entrySet(),
                "Raising generations",
                progress,
                slot -> raise(
                        draft,
                        slot.getKey(),
                        slot.getValue().build().stream()
                                .mapToObj(number -> Objects.requireNonNull(draft.app(names.get(number))))
                                .toList()));
    }

    private CompletableFuture<Void> raise(CatalogDraft draft, int slot, List<AppRow> apps) {
        Reading earlier = readings.get(slot);
        if (earlier != null && apps.stream().noneMatch(app -> isKnownToEdges(draft, app))) {
            setOffsets(draft, apps, earlier);
            return Futures.done();
        }
        return session.slots().find(slot).thenCompose(stored -> {
            // A lost binding comes back with its owner's ceiling, or above every generation.
            Reading reading = stored.map(found -> new Reading(
                            found.binding().generation(), found.binding().claims()))
                    .orElse(Reading.LEAST);
            readings.put(slot, reading);
            long ceiling = setOffsets(draft, apps, reading);
            if (stored.isEmpty() || stored.get().binding().ceiling() >= ceiling) {
                return Futures.done();
            }
            Binding lifted = stored.get()
                    .binding()
                    .next(session.context().uniqueId())
                    .liftCeiling(ceiling + HEADROOM)
                    .finish();
            return session.bindingWrites()
                    .tryWrite(stored.get(), lifted)
                    .thenCompose(landed -> landed ? Futures.done() : raise(draft, slot, apps));
        });
    }

    /** Returns the ceiling that they need, or 0. */
    private static long setOffsets(CatalogDraft draft, List<AppRow> apps, Reading slot) {
        long least = draft.totals().mark() + 1;
        long ceiling = 0;
        for (AppRow app : apps) {
            if (app.generation(slot.generation(), slot.claims()) < least) {
                draft.put(app.withOffset(least - slot.claims(), draft.version()));
                ceiling = isKnownToEdges(draft, app) ? least : ceiling;
            } else if (!app.equals(draft.app(app.name()))) {
                draft.put(app.withOffset(app.offset(), draft.version())); // An earlier attempt lost to a claim.
            }
        }
        return ceiling;
    }

    private static boolean isKnownToEdges(CatalogDraft draft, AppRow app) {
        AppRow stored = AppRow.among(draft.storedRows(app.name()));
        return stored != null && stored.id().equals(app.id()) && stored.slot() == app.slot() && !stored.isNew();
    }
}
