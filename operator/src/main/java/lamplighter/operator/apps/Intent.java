package lamplighter.operator.apps;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.Stream;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.apps.DefinitionChange.Kind;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.app.Versions.Ending;
import lamplighter.protocol.state.app.Versions.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What one command means, given the app's versions as it first read them (rule 21). It finds its own outcome, or that of a repeat, in
 * the app's log, so nothing is done twice. Where it cannot tell that it still means the same, it is overtaken, and changes nothing.
 *
 * @param keys with secrets sealed, which makes them differ from one call to its repeat
 * @param request what the log knows it by, and {@code id} what its caller does. With an id, nothing is guessed from equal requests.
 */
record Intent(
        Kind kind,
        SortedMap<String, String> keys,
        String request,
        @Nullable RequestId id,
        Versions first) {
    /** A version that is there when two boxes die may be why they did. */
    private static final int MOST_DEATHS = 2;

    /** With secrets it has two parts, of which a repeat has only the first. That tells nothing of their values. */
    static String requestFor(Kind kind, SortedMap<String, String> keys) {
        Map<String, String> shape = DefinitionKeys.withSecretsHidden(keys);
        return shape.equals(keys) ? digest(kind, keys) : digest(kind, shape) + "." + digest(kind, keys);
    }

    /** The same in every release. */
    private static String digest(Kind kind, Map<String, String> keys) {
        return Long.toHexString(
                UUID.nameUUIDFromBytes(Json.encode(List.of(kind.name(), keys))).getLeastSignificantBits());
    }

    /** How this change ended for good, unless it has not. Fails if its id was used for another change. */
    Optional<Outcome> outcomeIn(Versions versions) {
        if (id != null && !ConditionCheck.isRepeat(id, idsIn(versions))) {
            return Optional.empty();
        }
        int deaths = 0;
        for (Outcome outcome : versions.log()) {
            boolean isFinal = isOwn(outcome)
                    && switch (outcome.ending()) {
                        case APPLIED, FAILED -> true;
                        case DIED -> ++deaths == MOST_DEATHS;
                        case INTERRUPTED -> false;
                    };
            if (isFinal) {
                return Optional.of(outcome);
            }
        }
        return Optional.empty();
    }

    /** The versions of its tries that a death or a move has ended, oldest first. */
    List<Long> triesCutOffIn(Versions versions) {
        return versions.log().stream()
                .filter(end -> isOwn(end) && (end.ending() == Ending.DIED || end.ending() == Ending.INTERRUPTED))
                .map(Outcome::version)
                .toList();
    }

    /** Whether the app's last change is a try of this one, which has then met its precondition, and made it false. */
    boolean isLastIn(Versions versions) {
        Versions.Attempt underWay = versions.deploying();
        return underWay != null
                ? isOwn(underWay.id(), underWay.request(), versions.lastAsked())
                : !versions.log().isEmpty() && isOwn(versions.log().getLast());
    }

    private boolean isOwn(Outcome outcome) {
        return isOwn(outcome.id(), outcome.request(), outcome.version());
    }

    private boolean isOwn(@Nullable RequestId itsId, String itsRequest, long version) {
        return id != null ? id.equals(itsId) : version > since() && itsRequest.equals(request);
    }

    private static List<RequestId> idsIn(Versions versions) {
        return Stream.concat(
                        versions.log().stream().map(Outcome::id),
                        Stream.ofNullable(versions.deploying()).map(Versions.Attempt::id))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Why it must not be made now, although the log has no outcome of it. No deploy is under way. */
    Optional<String> overtakenIn(Versions versions) {
        if (kind == Kind.ROLLBACK) {
            return rollbackOvertakenIn(versions);
        }
        String mayBeRepeat = request.substring(0, request.indexOf('.') + 1);
        boolean mayHaveBeenMade = id == null
                && !mayBeRepeat.isEmpty()
                && versions.log().stream()
                        .anyMatch(end -> end.version() > since()
                                && end.ending() == Ending.APPLIED
                                && end.request().startsWith(mayBeRepeat));
        if (mayHaveBeenMade) {
            return Optional.of("another command has set the same secrets since this one began");
        }
        return isPastTheLog(versions)
                ? keys.keySet().stream()
                        .filter(key -> hasChanged(key, versions))
                        .findFirst()
                        .map("'%s' has been changed since this command began"::formatted)
                : Optional.empty();
    }

    /** It leaves the version that it found, or the one that was then being deployed. */
    private Optional<String> rollbackOvertakenIn(Versions versions) {
        Versions.Attempt awaited = first.deploying();
        long now = versions.current().version();
        if (awaited == null || (awaited.rollsBack() && now == first.current().version())) {
            return Optional.of("it has been changed to version %d since this command began".formatted(now))
                    .filter(_ -> now != first.current().version());
        }
        return Optional.of("version %d was being deployed as this command began, and the app now has version %d"
                        .formatted(awaited.definition().version(), now))
                .filter(_ -> now != awaited.definition().version());
    }

    private boolean hasChanged(String key, Versions now) {
        String value = now.current().keys().getOrDefault(key, "");
        return !value.equals(keys.get(key))
                && (!value.equals(first.current().keys().getOrDefault(key, ""))
                        || (now.changed() != null && now.changed().mayHaveChanged(key, since())));
    }

    /** Whether the log may have had a repeat's outcome, and dropped it. */
    private boolean isPastTheLog(Versions versions) {
        return versions.mayHaveForgotten(since() + 1);
    }

    /** No outcome up to this version is its own. A deploy that was under way had fetched its code before this command began. */
    private long since() {
        Versions.Attempt underWay = first.deploying();
        return underWay != null ? underWay.definition().version() : kind == Kind.CREATE ? 0 : first.latest();
    }
}
