package lamplighter.operator;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.ChoiceLog;
import lamplighter.protocol.state.roster.Roster;

/** One command's {@link Conditions}, checked in the write of the roster that decides it. That write also stores its request id. */
public final class RosterConditions {
    private final Conditions conditions;
    private final Optional<RequestId> request;

    /** @param command see {@link Conditions#request} */
    public RosterConditions(Context context, Object... command) {
        Conditions given = context.sender().conditions();
        // Our own write falsifies the precondition. If its answer is lost, only an id tells it from somebody else's.
        conditions = given.tags().isEmpty() || given.requestId() != null
                ? given
                : new Conditions(given.tags(), context.uniqueId());
        request = conditions.request(command);
    }

    /** Whether the change is yet to be made. Fails if so, and the precondition does not hold. */
    public boolean isDue(Roster roster) {
        if (request.isEmpty()) {
            return true;
        }
        FormatCheck.require(roster, Format.V4, "a precondition or request id for boxes or settings");
        if (ConditionCheck.isRepeat(
                request.get(),
                made(roster).stream().map(ChoiceLog.Entry::request).toList())) {
            return false;
        }
        ConditionCheck.require(conditions, "a drain or a setting", roster.choicesTag());
        return true;
    }

    /** The change that is wanted, if it is due. One that changes nothing still stores its id, since a late repeat might change something. */
    public Function<Roster, Optional<Change>> guarding(Function<Roster, Optional<Change>> wanted) {
        return roster -> {
            if (!isDue(roster)) {
                return Optional.empty();
            }
            Optional<Change> change = wanted.apply(roster);
            return request.map(change.orElse(Change.NONE)::requestedBy).or(() -> change);
        };
    }

    /** Whether that roster shows this request to have been made before the epoch. */
    public boolean wasMadeBefore(long epoch, Roster roster) {
        return made(roster).stream()
                .anyMatch(entry -> request.equals(Optional.of(entry.request())) && entry.epoch() < epoch);
    }

    private static List<ChoiceLog.Entry> made(Roster roster) {
        return Objects.requireNonNullElse(roster.choices(), ChoiceLog.NONE).requests();
    }
}
