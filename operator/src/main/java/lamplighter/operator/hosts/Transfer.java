package lamplighter.operator.hosts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClass;

/**
 * A few apps that go from a plain slot with more than its share to one with less. Each moves as any app does, and those that are quiet together share their
 * commits and their writes of the two bindings.
 */
public record Transfer(int from, int to, int apps, int share) {
    /** Their states pass through a binding, which must stay small. */
    private static final int MOST_APPS = 32;

    private static final int MOST_IN_A_ROUND = 32;

    /** Or some would be held for several answers of one owner. */
    private static final int MOST_FROM_ONE_SLOT = 256;

    /** Of all its apps together, since every edge must read them before it lets their requests go. An app with more stays. */
    private static final int MOST_HOSTNAMES = 1000;

    /** One round's worth. Empty once no slot has more than its share. */
    public static List<Transfer> plan(CatalogHead head, Roster roster, RandomGenerator random) {
        List<Integer> plain = IntStream.range(0, head.slotLimit())
                .filter(roster.classes()::isPlain)
                .boxed()
                .toList();
        int[] apps =
                IntStream.range(0, head.slotLimit()).map(head.counts()::appsIn).toArray();
        int share = Math.ceilDiv(plain.stream().mapToInt(slot -> apps[slot]).sum(), Math.max(1, plain.size()));
        var crowded = new ArrayList<>(
                plain.stream().filter(slot -> apps[slot] > share).toList());
        Collections.shuffle(crowded, random);
        var givers = new ArrayDeque<>(crowded);
        var plan = new ArrayList<Transfer>();
        for (int to : plain) {
            if (apps[to] < share && !givers.isEmpty() && plan.size() < MOST_IN_A_ROUND) {
                int from = givers.remove();
                int left = Math.max(share, head.counts().appsIn(from) - MOST_FROM_ONE_SLOT);
                int count = Math.min(MOST_APPS, Math.min(share - apps[to], apps[from] - left));
                plan.add(new Transfer(from, to, count, share));
                apps[from] -= count;
                if (apps[from] > left) {
                    givers.add(from);
                }
            }
        }
        return plan;
    }

    /** How many more apps are to go. None if another edge has ended the split, or the slots have changed. */
    long wanted(CatalogDraft draft) {
        Dealer dealer = draft.dealer();
        draft.need(draft.stored().head().unsettledRanges());
        long leaving = draft.stored().unsettled().stream()
                .filter(row -> row instanceof AppRow app && app.slot() == from && app.status() != AppRow.Status.MOVED)
                .count();
        long count = Math.min(apps, Math.min(share - dealer.appsIn(to), dealer.appsIn(from) - leaving - share));
        return draft.stored().head().splitting()
                        && dealer.suits(from, SlotClass.PLAIN)
                        && dealer.suits(to, SlotClass.PLAIN)
                ? Math.max(0, count)
                : 0;
    }

    /** The apps that are to go, or nothing if none is wanted. */
    Optional<List<AppRow>> choose(CatalogDraft draft, Predicate<AppRow> isTaken) {
        draft.need(List.of(Range.ofSlot(from)));
        long count = wanted(draft);
        if (count == 0) {
            return Optional.empty();
        }
        List<AppRow> candidates = draft.stored()
                .rowsIn(Range.ofSlot(from))
                .filter(row ->
                        row instanceof AppRow app && !app.isGone() && !app.isUnsettled() && !app.isBeingCreated())
                .filter(row -> draft.changed().named(row.name()).isEmpty())
                .map(AppRow.class::cast)
                .filter(isTaken.negate())
                .limit(2 * MOST_FROM_ONE_SLOT)
                .toList();
        draft.need(candidates.stream().limit(count).map(AppRow::name));
        var chosen = new ArrayList<AppRow>();
        int room = MOST_HOSTNAMES;
        for (AppRow app : candidates) {
            int hostnames = draft.hostsOf(app.name()).size();
            if (hostnames <= room) {
                chosen.add(app);
                room -= hostnames;
            }
            if (chosen.size() == count || (hostnames > room && !chosen.isEmpty())) {
                break;
            }
        }
        return Optional.of(chosen);
    }
}
