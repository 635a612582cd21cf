package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.state.roster.Signed;
import lamplighter.simulator.kernel.SeededRandom;

/**
 * Makes an edge forge, replay, delay and drop the receipts that it carries. Each forgery says that a live box is gone and gives its
 * slots to the hearer, and is right in everything but its signature.
 */
final class Forger {
    private final EdgeMachine edge;
    private final SeededRandom random;
    private final List<ToBox.Sealed> seals = new ArrayList<>();
    private final List<RosterUpdate> updates = new ArrayList<>();
    private long liesUntil;

    Forger(EdgeMachine edge) {
        this.edge = edge;
        random = edge.world.forkRandom();
    }

    void lieFor(Duration length) {
        liesUntil = Math.max(liesUntil, edge.world.now() + length.toNanos());
    }

    void send(Member box, ToBox message, Link<ToBox> link) {
        if (message instanceof ToBox.Sealed sealed) {
            seals.add(sealed);
        } else if (message instanceof ToBox.RosterAnswer answer && answer.update() != null) {
            updates.add(answer.update());
        }
        if (edge.world.now() >= liesUntil || edge.roster().members().isEmpty()) {
            link.send(message);
            return;
        }
        switch (message) {
            case ToBox.Hint hint -> {
                // An epoch that the box lacks draws a query.
                link.send(new ToBox.Hint(
                        hint.serial(), edge.roster().epoch() + 1, hint.wanted(), hint.catalog(), hint.reach()));
                storedHead()
                        .filter(_ -> !edge.roster().members().isEmpty())
                        .ifPresent(head -> link.send(forgedSeal(box, head)));
                if (!seals.isEmpty()) {
                    link.send(random.oneOf(seals));
                }
            }
            case ToBox.RosterAnswer answer -> {
                switch (random.nextInt(3)) {
                    case 0 -> delay(answer, link);
                    case 1 ->
                        link.send(new ToBox.RosterAnswer(
                                answer.serial(), updates.isEmpty() ? null : random.oneOf(updates)));
                    default ->
                        storedHead()
                                .ifPresent(head ->
                                        link.send(new ToBox.RosterAnswer(answer.serial(), forgedUpdate(box, head))));
                }
            }
            case ToBox.Sealed sealed -> delay(sealed, link);
            default -> link.send(message);
        }
    }

    private void delay(ToBox message, Link<ToBox> link) {
        edge.process().after(random.seconds(0.01, 100), () -> link.send(message));
    }

    private ToBox.Sealed forgedSeal(Member heir, RosterHead head) {
        Departure victim = victim();
        var heirs = new TreeMap<Integer, Integer>();
        slotsOf(victim).forEach(slot -> heirs.put(slot, heir.number()));
        return new ToBox.Sealed(sign(new Receipt.Seals(head.cluster(), head.floor(), List.of(victim), heirs)));
    }

    /** With a true receipt for other steps, or a forged one for these. */
    private RosterUpdate forgedUpdate(Member heir, RosterHead head) {
        Departure victim = victim();
        Change change = Change.ofMembers(List.of(victim), List.of(), new TreeMap<>())
                .withHeirs(slotsOf(victim)
                        .flatMap(slot -> IntStream.of(slot, heir.number()))
                        .toArray());
        RosterHead next = head.with(change, "forged", victim.at());
        Signed receipt = updates.isEmpty() || random.nextBoolean()
                ? sign(Receipt.Revision.of(next))
                : updates.getLast().receipt();
        return new RosterUpdate(receipt, next.steps(), null);
    }

    private Departure victim() {
        Member member = random.oneOf(edge.roster().members());
        return new Departure(
                member.number(),
                member.box(),
                member.incarnation(),
                edge.roster().epoch() + 1,
                new StoreTime(0),
                "forged");
    }

    private IntStream slotsOf(Departure victim) {
        Roster roster = edge.roster();
        return IntStream.range(0, roster.slots()).filter(slot -> roster.heirNumber(slot) == victim.number());
    }

    private Signed sign(Receipt receipt) {
        return Signed.by(random.oneOf(edge.roster().members()), new ModelSigner(edge.name(), edge.process()), receipt);
    }

    private Optional<RosterHead> storedHead() {
        return Optional.ofNullable(edge.fleet.store().table().peek(RosterHead.KEY))
                .flatMap(stored -> Json.decode(stored.body(), RosterHead.class))
                .filter(head -> head.progress() != null);
    }
}
