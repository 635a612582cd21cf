package lamplighter.simulator.check;

import java.util.Objects;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;

/**
 * A saved binding stands, unrenewed, for as long as its owner does (rules 4 and 9). It changes hands only once the owner
 * has released it, in the binding or through its beat, been sealed or left the roster, and only by the new owner's own write.
 * A recovery releases the slots of the fleet that it has halted, and {@link OneServer} sees that their owners have stopped.
 */
final class LawfulHandover extends Checker {
    LawfulHandover(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        if (history.harm().toSlot(before.slot())) {
            return;
        }
        Owner from = before.owner();
        Owner to = after.owner();
        if (Objects.equals(from, to) && after.generation() == before.generation()) {
            if (from != null
                    && isFrom(writer, from)
                    && before.orders().size() == after.orders().size()
                    && before.suspicion().equals(after.suspicion())
                    && before.state().pages().equals(after.state().pages())
                    && before.state().edits().equals(after.state().edits())
                    && before.state()
                            .recent()
                            .keySet()
                            .equals(after.state().recent().keySet())
                    && history.states().countsIn(before).equals(history.states().countsIn(after))) {
                throw broken("%s rewrote slot %d and changed nothing: a renewal".formatted(writer, before.slot()));
            }
            return;
        }
        if (to != null && !isFrom(writer, to)) {
            throw broken("%s made %s the owner of slot %d".formatted(writer, to.box(), before.slot()));
        }
        boolean byOwner = from != null && (to == null ? isFrom(writer, from) : to.equals(from));
        boolean byRecovery = to == null
                && history.roster().halt() != null
                && fleet.operator().isRecovering()
                && fleet.boxes().stream().noneMatch(box -> box.uplink() == writer);
        if (from != null
                && !byOwner
                && !byRecovery
                && !wasDisowned(before)
                && isMember(from)
                && !isSealed(from)
                && !history.harm().toRoster()) {
            throw broken("%s took slot %d from %s/%s, which is in the roster, unsealed, and has not released it"
                    .formatted(writer, before.slot(), from.box(), from.incarnation()));
        }
    }

    private boolean wasDisowned(Binding binding) {
        IncarnationHistory life = history.ownerIn(binding);
        return life != null && life.disownedAt(binding) <= now();
    }

    private boolean isFrom(Uplink writer, Owner owner) {
        IncarnationHistory life = history.life(owner.incarnation());
        return life != null && life.agent().machine().uplink() == writer;
    }

    private boolean isSealed(Owner owner) {
        IncarnationHistory life = history.life(owner.incarnation());
        return life != null && life.isSealed();
    }

    private boolean isMember(Owner owner) {
        Member member = history.roster().member(owner.number());
        return member != null && member.incarnation().equals(owner.incarnation());
    }
}
