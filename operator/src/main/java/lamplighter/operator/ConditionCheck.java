package lamplighter.operator;

import java.util.Collection;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.state.catalog.AppRow;
import org.jspecify.annotations.Nullable;

/**
 * Checks a caller's {@link Conditions} against the version that the deciding write replaces. Look for a repeat first: the change
 * that it repeats has made its precondition false.
 */
public final class ConditionCheck {
    private ConditionCheck() {}

    /** Whether the request is among those that were made. Fails if its id was used for another command. */
    public static boolean isRepeat(RequestId request, Collection<RequestId> made) {
        if (made.contains(request)) {
            return true;
        } else if (made.stream().anyMatch(other -> other.id().equals(request.id()))) {
            throw OperatorException.conflict(
                    "that request id was used for another change, so nothing was changed; give each change its own");
        }
        return false;
    }

    /**
     * @param target such as "app shop"
     * @param tag the target's, or null if it does not exist
     */
    public static void require(Conditions conditions, String target, @Nullable String tag) {
        if (!conditions.admit(tag)) {
            throw failed(target + (tag == null ? " does not exist" : " has changed since it was read"));
        }
    }

    /** For a write of the catalog, which has an app's id and not its version. */
    public static void requireSameApp(Conditions conditions, String name, @Nullable AppRow app) {
        if (app == null || app.isDeleting()) {
            require(conditions, "app " + name, null);
        } else if (!conditions.admitSomeVersionOf(app.id().text())) {
            throw failed("app " + name + " is another app than the one that was read");
        }
    }

    public static OperatorException failed(String why) {
        return new OperatorException(
                OperatorException.Kind.PRECONDITION_FAILED, "the precondition failed, and nothing was changed: " + why);
    }
}
