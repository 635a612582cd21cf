package lamplighter.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.link.ToEdge;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.time.LocalTick;

/**
 * An edge as the witness of one box. It vouches for a term whenever the box asks. Once its last vouch has run out
 * unrenewed, it withdraws from that term for good, and tells the wardens, who may then seal a beat that names it.
 */
public final class Witness {
    public static final Duration SHORT_LEASE = Duration.ofMillis(3500);

    /** A timer this late means that the edge itself was not running, and cannot blame the box for the silence. */
    private static final Duration STALL = Duration.ofMillis(300);

    private static final Duration RETELL = Duration.ofMillis(500);
    private static final int TELLINGS = 8;

    private final Context context;
    private final Member member;
    private final Consumer<ToBox.Withdrawal> tellWardens;
    private final Map<Long, LocalTick> promisedUntil = new HashMap<>();
    private long withdrawnThrough;

    public Witness(Context context, Member member, Consumer<ToBox.Withdrawal> tellWardens) {
        this.context = context;
        this.member = member;
        this.tellWardens = tellWardens;
    }

    public Optional<ToBox.Vouch> answer(ToEdge.Challenge challenge) {
        if (challenge.term() <= withdrawnThrough) {
            return Optional.empty();
        }
        if (promisedUntil.put(challenge.term(), context.now().plus(SHORT_LEASE)) == null) {
            await(challenge.term());
        }
        return Optional.of(new ToBox.Vouch(challenge.term(), challenge.serial()));
    }

    private void await(long term) {
        LocalTick due = requireNonNull(promisedUntil.get(term));
        context.at(due, () -> {
            if (context.elapsed(due, STALL)) {
                promisedUntil.put(term, context.now().plus(SHORT_LEASE));
            }
            if (context.now().isBefore(requireNonNull(promisedUntil.get(term)))) {
                await(term);
            } else {
                promisedUntil.remove(term);
                withdrawnThrough = Math.max(withdrawnThrough, term);
                context.report(Event.WITNESS_WITHDREW, "withdrew from term %d of %s".formatted(term, member.box()));
                tell(new ToBox.Withdrawal(member.box(), member.incarnation(), term), TELLINGS);
            }
        });
    }

    private void tell(ToBox.Withdrawal withdrawal, int times) {
        tellWardens.accept(withdrawal);
        if (times > 1) {
            context.after(RETELL, () -> tell(withdrawal, times - 1));
        }
    }
}
