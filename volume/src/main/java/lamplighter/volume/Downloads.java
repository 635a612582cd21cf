package lamplighter.volume;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.RetriedReads;
import org.jspecify.annotations.Nullable;

/**
 * Gets and checks objects, a few at a time. An object may be missing because it was collected, so it is called lost only if a
 * head that is read <em>afterwards</em> still needs it.
 */
final class Downloads {
    private static final int AT_ONCE = 24;

    private final Context context;
    private final VolumeId volume;
    private final BiFunction<ObjectId, Head, @Nullable FetchResult> excuse;
    private final Map<ObjectId, List<Consumer<FetchResult>>> wanted = new LinkedHashMap<>();
    private final Turns turns = new Turns(AT_ONCE);

    /** @param excuse given the present head, why that object may be gone; or null if it is still needed */
    Downloads(Context context, VolumeId volume, BiFunction<ObjectId, Head, @Nullable FetchResult> excuse) {
        this.context = context;
        this.volume = volume;
        this.excuse = excuse;
    }

    void fetch(ObjectId id, Consumer<FetchResult> reply) {
        List<Consumer<FetchResult>> replies = wanted.computeIfAbsent(id, _ -> new ArrayList<>());
        replies.add(reply);
        if (replies.size() == 1) {
            turns.take(done -> RetriedReads.oldObject(
                    context,
                    volume.key(id),
                    found -> {
                        done.run();
                        check(id, found);
                    },
                    () -> {
                        done.run();
                        answer(
                                id,
                                lost(
                                        id,
                                        "archived by the store, and the volume is whole again once that is brought back"));
                    }));
        }
    }

    /** Answers everybody who waits. */
    void end(Ending ending) {
        List.copyOf(wanted.keySet()).forEach(id -> answer(id, ending));
    }

    private void check(ObjectId id, GetResult.@Nullable Found found) {
        if (found != null) {
            var object = new StoredObject(id, found.body());
            answer(id, object.isIntact() ? new FetchResult.Fetched(object) : lost(id, "corrupt"));
            return;
        }
        RetriedReads.object(context, volume.headKey(), head -> {
            try {
                Head present = Head.read(volume, head, Mark.NEW.next());
                answer(id, Objects.requireNonNullElse(excuse.apply(id, present), lost(id, "missing")));
            } catch (Head.Unreadable e) {
                answer(id, e.loss());
            }
        });
    }

    private Ending.StateLost lost(ObjectId id, String how) {
        return new Ending.StateLost(volume.key(id) + " is " + how);
    }

    private void answer(ObjectId id, FetchResult result) {
        List<Consumer<FetchResult>> replies = wanted.remove(id);
        if (replies != null) {
            replies.forEach(reply -> reply.accept(result));
        }
    }
}
