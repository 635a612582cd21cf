package lamplighter.protocol.agent.slots;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.FailedStarts;

/**
 * Which apps of one holding fail by themselves, and why. A move is no cure for that, so the cause goes along, and is reported until the app
 * answers. It goes in the write that lets the app go, or else in a dead owner's last beat. So it costs no write, and decides nothing.
 */
final class Faults {
    /** They lie in a binding, which every commit of the slot writes. A further app is reported once it has failed on its next box. */
    private static final int MOST_STORED = 64;

    private static final int LONGEST_CAUSE = 300;

    private record Fault(AppRef app, String why, LocalTick at, boolean isInherited) {}

    private final Context context;
    private final Map<AppId, Fault> faults = new ConcurrentSkipListMap<>();

    /** Those of which the binding's word is out of date. */
    private final Set<AppId> mended = ConcurrentHashMap.newKeySet();

    Faults(Context context) {
        this.context = context;
    }

    /** Any thread may call, as it may {@link #mended} and {@link #inherited}. */
    void note(AppRef app, String why) {
        faults.put(app.id(), new Fault(app, Ascii.truncate(why, LONGEST_CAUSE, "..."), context.now(), false));
    }

    /** From the last beat of an owner that has died. */
    void inherit(AppRef app, String why) {
        faults.putIfAbsent(app.id(), new Fault(app, Ascii.truncate(why, LONGEST_CAUSE, "..."), context.now(), true));
    }

    /** It has answered, or an operator has given it a fresh start. */
    void mended(AppId app, Binding binding) {
        faults.remove(app);
        if (binding.failedStarts().containsKey(app)) {
            mended.add(app);
        }
    }

    void left(AppId app) {
        faults.remove(app);
        mended.remove(app);
    }

    boolean has(AppId app) {
        return faults.containsKey(app);
    }

    /** The apps that came here failing a short while ago, until they answer. */
    Stream<AppLoad> inherited(Binding binding, StoreTime now) {
        faults.values().removeIf(fault -> context.elapsed(fault.at(), AppLoad.FORGOTTEN_AFTER));
        return Stream.concat(
                binding.failedStarts().entrySet().stream()
                        .filter(app -> !mended.contains(app.getKey()) && isRecent(app.getValue(), now))
                        .map(app -> load(
                                new AppRef(app.getKey(), app.getValue().app()),
                                binding,
                                app.getValue().text(),
                                now.since(app.getValue().at()).toMillis())),
                faults.values().stream()
                        .filter(fault -> fault.isInherited()
                                && !binding.failedStarts()
                                        .containsKey(fault.app().id()))
                        .map(fault -> load(
                                        fault.app(),
                                        binding,
                                        FailedStarts.beforeItMoved(fault.why()),
                                        context.now().since(fault.at()).toMillis())
                                .asItsOwnFault()));
    }

    private static AppLoad load(AppRef app, Binding binding, String why, long millis) {
        return new AppLoad(app.name(), app.id(), binding.slot(), 0, 0, 0, why, Math.max(0, millis));
    }

    private static boolean isRecent(FailedStarts failed, StoreTime now) {
        return now.since(failed.at()).compareTo(AppLoad.FORGOTTEN_AFTER) < 0;
    }

    /** Adds the causes of the apps that are leaving this box, and drops those that have nothing more to say. Only for format 4. */
    void addTo(SortedMap<AppId, FailedStarts> stored, Predicate<AppId> leaving, StoreTime now) {
        stored.entrySet()
                .removeIf(app -> app.getValue().boxes().isEmpty()
                        && (mended.contains(app.getKey()) || !isRecent(app.getValue(), now)));
        faults.forEach((id, fault) -> {
            FailedStarts known = stored.get(id);
            if (leaving.test(id) && (known != null || stored.size() < MOST_STORED)) {
                var blamesNoBox =
                        new FailedStarts(fault.app().name(), List.of(), now, null, FailedStarts.NO_TIME, null);
                stored.put(id, (known == null || known.boxes().isEmpty() ? blamesNoBox : known).because(fault.why()));
            }
        });
    }
}
