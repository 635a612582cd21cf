package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.RequestRow;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * One command's {@link Conditions}, checked in the edit that decides it. Its {@link RequestRow} is part of the same commit, so a repeat
 * finds either the row and the change, or neither. A refused change stores nothing, and may be given again under the same id.
 */
final class CatalogConditions {
    /** The result of a removal that found nothing. The API counts that as done, so its repeat must not remove what has come since. */
    private static final String NOTHING_THERE = "-";

    /** Begins what is no result. The id of the app that the request is {@linkplain #aim aimed} at may follow. */
    private static final String UNDECIDED = "?";

    /** In its place once the change may have been begun, so that its id serves no other. It needs format 5. */
    private static final String BEGUN = UNDECIDED + "!";

    private final Conditions conditions;
    private final Optional<RequestId> request;

    /** @param command see {@link Conditions#request} */
    CatalogConditions(Conditions conditions, Object... command) {
        this.conditions = conditions;
        request = conditions.request(command);
    }

    /** The names that the edit looks at, given its own. */
    Stream<String> namesWith(Stream<String> others) {
        return Stream.concat(request.map(RequestRow::nameOf).stream(), others);
    }

    /** What this request answered, if it has been made. Ask before anything else. */
    Optional<String> earlierResult(CatalogDraft draft) {
        if (request.isEmpty()) {
            return Optional.empty();
        }
        FormatCheck.require(draft.roster(), Format.V4, "a request id");
        for (Row row : draft.rows(RequestRow.nameOf(request.get()))) {
            if (row instanceof RequestRow made
                    && (!made.result().startsWith(UNDECIDED) || made.result().startsWith(BEGUN))
                    && ConditionCheck.isRepeat(request.get(), List.of(made.request()))) {
                if (made.result().equals(NOTHING_THERE)) {
                    throw OperatorException.notFound("there was nothing to remove when this request was first made");
                }
                return Optional.of(made.result()).filter(result -> !result.startsWith(BEGUN));
            }
        }
        return Optional.empty();
    }

    void record(CatalogDraft draft, Object result) {
        request.ifPresent(made -> draft.put(new RequestRow(made, result.toString(), draft.version())));
    }

    /** For a change that the app's binding decides. That goes with the app, and a repeat must not reach the next one of its name. */
    void aim(CatalogDraft draft, Object plan) {
        record(draft, UNDECIDED + plan);
    }

    /** As {@link #aim}, just before the change's first write. */
    void begin(CatalogDraft draft, Object plan) {
        record(draft, (draft.roster().format() >= Format.V5 ? BEGUN : UNDECIDED) + plan);
    }

    Optional<AppId> aimedAt(CatalogDraft draft) {
        return plan(draft).map(AppId::new);
    }

    /** What the request's first call has fixed, with no space. */
    Optional<String> plan(CatalogDraft draft) {
        return request.stream()
                .flatMap(own -> draft.rows(RequestRow.nameOf(own)).stream())
                .flatMap(row -> row instanceof RequestRow begun && is(begun.request())
                        ? Stream.of(begun.result())
                        : Stream.empty())
                .filter(result -> result.startsWith(UNDECIDED) && !result.equals(UNDECIDED))
                .map(result -> result.substring((result.startsWith(BEGUN) ? BEGUN : UNDECIDED).length()))
                .findAny();
    }

    void forget(CatalogDraft draft) {
        record(draft, UNDECIDED);
    }

    @Nullable
    RequestId request() {
        return request.orElse(null);
    }

    boolean is(@Nullable RequestId other) {
        return other != null && other.equals(request());
    }

    /** Runs a decision that may find nothing to remove. */
    <T> T removing(CatalogDraft draft, Supplier<T> decision) {
        try {
            return decision.get();
        } catch (OperatorException refusal) {
            if (refusal.kind() == OperatorException.Kind.NOT_FOUND) {
                record(draft, NOTHING_THERE);
            }
            throw refusal;
        }
    }

    /** Each must have one of the caller's tags. */
    void checkHostnames(CatalogDraft draft, Collection<String> hostnames) {
        if (conditions.tags().isEmpty()) {
            return;
        }
        draft.need(
                hostnames.stream().map(draft::granted).filter(Objects::nonNull).map(HostRow::app));
        for (String hostname : hostnames) {
            HostRow host = draft.granted(hostname);
            ConditionCheck.require(
                    conditions,
                    "hostname " + hostname,
                    host == null ? null : host.tag(requireNonNull(draft.app(host.app()))));
        }
    }

    void checkApp(CatalogDraft draft, String name) {
        ConditionCheck.requireSameApp(conditions, name, draft.app(name));
    }
}
