package lamplighter.protocol.state.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The roster as a box's claims see it: without the members that it knows to be sealed, and with the heirs that a warden is about
 * to name for their slots (rule 9). A receipt counts until the stored roster has dropped its members, and that one then decides.
 */
public final class ExpectedRoster {
    private final Supplier<Roster> stored;
    private final List<Receipt.Seals> receipts = new ArrayList<>();
    private Roster base = Roster.EMPTY;
    private Roster expected = Roster.EMPTY;

    public ExpectedRoster(Supplier<Roster> stored) {
        this.stored = stored;
    }

    public Roster get() {
        Roster latest = stored.get();
        if (receipts.isEmpty()) {
            return latest;
        } else if (latest.epoch() != base.epoch()) {
            base = latest;
            expected = latest;
            receipts.removeIf(receipt -> stillListed(receipt).isEmpty());
            receipts.forEach(this::apply);
        }
        return expected;
    }

    /** Whether it gives that member a slot which no receipt has. So there are never more receipts than slots. */
    public boolean isNewsFor(int member, Receipt.Seals receipt) {
        return orphans(receipt)
                .anyMatch(slot -> gives(receipt, slot, member)
                        && receipts.stream().noneMatch(earlier -> gives(earlier, slot, member)));
    }

    public void add(Receipt.Seals receipt) {
        expected = get();
        base = stored.get();
        receipts.add(receipt);
        apply(receipt);
    }

    private void apply(Receipt.Seals receipt) {
        int[] pairs = orphans(receipt)
                .flatMap(slot -> IntStream.of(slot, receipt.heirs().getOrDefault(slot, 0)))
                .toArray();
        expected = new RosterEdit(expected)
                .anticipate(Change.ofMembers(stillListed(receipt), List.of(), new TreeMap<>())
                        .withHeirs(pairs))
                .finish();
    }

    private static boolean gives(Receipt.Seals receipt, int slot, int member) {
        return receipt.heirs().getOrDefault(slot, 0) == member;
    }

    private IntStream orphans(Receipt.Seals receipt) {
        Set<Integer> sealed =
                stillListed(receipt).stream().map(Departure::number).collect(Collectors.toSet());
        return receipt.heirs().keySet().stream()
                .mapToInt(slot -> slot)
                .filter(slot -> slot >= 0 && sealed.contains(stored.get().heirNumber(slot)));
    }

    /** Numbers begin again after a recovery. Incarnations do not. */
    private List<Departure> stillListed(Receipt.Seals receipt) {
        return receipt.sealed().stream()
                .filter(gone -> {
                    Member member = stored.get().member(gone.number());
                    return member != null && member.incarnation().equals(gone.incarnation());
                })
                .toList();
    }
}
