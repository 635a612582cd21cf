package lamplighter.operator;

import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppRef;
import org.jspecify.annotations.Nullable;

/** Why an operator's action was not done. The message says what happened and what to try. */
public final class OperatorException extends RuntimeException {
    public enum Kind {
        /** No such hostname, app or box. Nothing changed. */
        NOT_FOUND,
        /** The request is wrong whatever is stored. Nothing changed. */
        INVALID,
        /** The request contradicts what is stored. Nothing changed. */
        CONFLICT,
        /** What the caller saw is no longer so. Nothing changed. */
        PRECONDITION_FAILED,
        /** A deploy's version did not become ready, and the one before it stays. */
        FAILED,
        /** The bucket is damaged, holds no cluster, or has a newer format. */
        UNUSABLE,
        /** The bucket or the fleet did not answer in time. Part of the work may be done; repeating it is safe. */
        UNAVAILABLE
    }

    /** What stands in the way of one hostname. */
    public record Problem(String hostname, String message) {}

    /** The version that a deploy tried. */
    public record FailedVersion(AppRef app, long version) {
        /** How many of its last lines are shown with the failure. */
        public static final int LINES = 30;
    }

    private final Kind kind;
    private final List<Problem> problems;
    private @Nullable FailedVersion failed;

    public OperatorException(Kind kind, String message) {
        super(message);
        this.kind = kind;
        this.problems = List.of();
    }

    public OperatorException(Kind kind, List<Problem> problems) {
        super(problems.getFirst().message()
                + (problems.size() == 1 ? "" : " (and " + (problems.size() - 1) + " more)"));
        this.kind = kind;
        this.problems = List.copyOf(problems);
    }

    public OperatorException(String message, FailedVersion failed) {
        this(Kind.FAILED, message);
        this.failed = failed;
    }

    public static OperatorException notFound(String message) {
        return new OperatorException(Kind.NOT_FOUND, message);
    }

    public static OperatorException conflict(String message) {
        return new OperatorException(Kind.CONFLICT, message);
    }

    public static OperatorException unavailable(String message) {
        return new OperatorException(Kind.UNAVAILABLE, message);
    }

    public static OperatorException damage(String what) {
        return new OperatorException(Kind.UNUSABLE, what + "; run 'lamplighter recover'");
    }

    /** Whether a future has failed with a refusal of that kind. */
    public static boolean is(Kind kind, Throwable failure) {
        return Futures.cause(failure) instanceof OperatorException refusal && refusal.kind == kind;
    }

    public Kind kind() {
        return kind;
    }

    public Optional<FailedVersion> failedVersion() {
        return Optional.ofNullable(failed);
    }

    /** Empty unless particular hostnames are at fault. */
    public List<Problem> problems() {
        return problems;
    }
}
