package lamplighter.operator.status;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** Every box, and how many hostnames each serves. */
public record BoxList(List<BoxReport> boxes, Map<String, Long> hostnames) {
    public static CompletableFuture<BoxList> read(Context context, Progress progress) {
        return Session.once(
                context,
                session -> Listing.catalog(session, List.of())
                        .thenCompose(catalog -> OwnerSurvey.ofEverySlot(session, progress)
                                .thenApply(survey -> new BoxList(
                                        survey.boxes(),
                                        hostnamesByBox(
                                                catalog.head().counts(),
                                                slot -> Objects.requireNonNull(survey.slotStatus(slot))
                                                        .server())))));
    }

    public static Map<String, Long> hostnamesByBox(SlotCounts counts, IntFunction<@Nullable Member> serverOf) {
        var byBox = new HashMap<String, Long>();
        for (int slot = 0; slot < counts.slots(); slot++) {
            Member server = serverOf.apply(slot);
            if (server != null) {
                byBox.merge(server.box(), (long) counts.hostnamesIn(slot), Long::sum);
            }
        }
        return byBox;
    }
}
