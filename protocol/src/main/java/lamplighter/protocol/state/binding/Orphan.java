package lamplighter.protocol.state.binding;

import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;

/**
 * A slot whose binding names an owner that has left, in format 4. Its <em>first heir</em> is the one that came straight after that owner.
 *
 * <p>The first heir may serve its claim {@linkplain Beat#mayServeUntoldClaims before a beat has told of it} (rule 26). If the store then
 * forgets the claim, the slot looks as if it had never been made. So every other box acts as if it had (rule 3).
 */
public record Orphan(int slot, Owner owner, Roster roster) {
    /** A recovery has stopped every box from before it, and raised every generation. */
    public static Optional<Orphan> of(Binding binding, Roster roster) {
        return Optional.ofNullable(binding.owner())
                .filter(owner ->
                        roster.format() >= Format.V4 && owner.admitted() > roster.floor() && roster.hasLeft(owner))
                .map(owner -> new Orphan(binding.slot(), owner, roster));
    }

    public boolean isFirstHeir(Owner box) {
        return roster.heirNumber(slot) == box.number() && roster.formerHeirNumber(slot) == owner.number();
    }

    /** The member that may be serving the slot unknown to this box: the first heir, or the heir whose place this box has taken. */
    public Optional<Member> rivalOf(Owner box) {
        return roster.heirNumber(slot) == box.number()
                ? Optional.ofNullable(roster.member(roster.formerHeirNumber(slot)))
                : Optional.ofNullable(roster.heir(slot)).filter(heir -> isFirstHeir(heir.asOwner()));
    }

    /** The heirs that have left since the owner did, and may be riding on. A departure's epoch is as late as any that admitted its box. */
    Stream<Owner> ridingHeirs() {
        Departure owners = roster.departure(owner.incarnation());
        return roster.unconfirmed().stream()
                .filter(gone -> !gone.incarnation().equals(owner.incarnation())
                        && (owners == null || gone.epoch() > owners.epoch()))
                .filter(gone -> gone.number() == roster.formerHeirNumber(slot)
                        || (gone.slots() != null && gone.slots().contains(slot)))
                .map(gone -> new Owner(gone.box(), gone.incarnation(), gone.number(), gone.epoch()));
    }
}
