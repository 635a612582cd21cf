package lamplighter.edge.admin;

import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lamplighter.node.admin.Exchange;
import lamplighter.node.operations.Operator;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.calls.Futures;
import org.jspecify.annotations.Nullable;

/** Runs the API's calls that need the bucket, a bounded number at once, and turns their failures into statuses. */
final class Calls {
    private static final int MOST_CHANGES = 1024;

    /** Reads wait out an outage too, and with the changes must leave connections for the health checks. */
    private static final int MOST_READS = 64;

    private final Changes changes;
    private final LogCalls logs;
    private final Semaphore changing = new Semaphore(MOST_CHANGES);
    private final Semaphore reading = new Semaphore(MOST_READS);

    /** What a command would run. It completes with the answer's body. */
    interface Operation extends Function<Operator, CompletableFuture<?>> {}

    Calls(Changes changes, LogCalls logs) {
        this.logs = logs;
        this.changes = changes;
    }

    Consumer<Exchange> read(Function<Arguments, Operation> call) {
        return answering(reading, 200, call);
    }

    /** For an operation that does not check its sender's conditions. A call that has any is refused. */
    Consumer<Exchange> change(Function<Arguments, Operation> call) {
        return answering(changing, 200, given -> call.apply(given.forChange(false)));
    }

    Consumer<Exchange> conditionalChange(Function<Arguments, Operation> call) {
        return answering(changing, 200, given -> call.apply(given.forChange(true)));
    }

    Consumer<Exchange> creation(Function<Arguments, Operation> call) {
        return answering(changing, 201, given -> call.apply(given.forChange(true)));
    }

    /** For a change that has more to do before it answers. */
    <T> void run(Exchange exchange, Supplier<CompletableFuture<T>> change, BiConsumer<T, @Nullable Throwable> then) {
        run(changing, exchange, change, then);
    }

    private Consumer<Exchange> answering(Semaphore places, int status, Function<Arguments, Operation> call) {
        return exchange -> Arguments.parse(exchange, call)
                .ifPresent(operation -> run(
                        places,
                        exchange,
                        () -> changes.<Object>operate(
                                operator -> operation.apply(operator).thenApply(body -> body), exchange),
                        (body, failure) -> {
                            if (failure == null) {
                                ConditionHeaders.withTag(exchange, body).json(status, body);
                            } else if (Futures.cause(failure) instanceof OperatorException refusal
                                    && refusal.failedVersion().isPresent()) {
                                logs.reportDeploy(exchange, refusal);
                            } else {
                                report(exchange, failure);
                            }
                        }));
    }

    private static <T> void run(
            Semaphore places,
            Exchange exchange,
            Supplier<CompletableFuture<T>> work,
            BiConsumer<T, @Nullable Throwable> then) {
        if (!places.tryAcquire()) {
            exchange.header("retry-after", "1").error(429, "too many such calls are under way");
            return;
        }
        var _ = work.get().whenComplete((_, _) -> places.release()).whenComplete(then);
    }

    static void report(Exchange exchange, Throwable failure) {
        if (Futures.cause(failure) instanceof OperatorException refusal) {
            int status = switch (refusal.kind()) {
                case INVALID -> 400;
                case NOT_FOUND -> 404;
                case CONFLICT -> 409;
                case PRECONDITION_FAILED -> 412;
                case FAILED -> 422;
                case UNUSABLE, UNAVAILABLE -> 503;
            };
            String error = String.valueOf(refusal.getMessage());
            exchange.json(
                    status,
                    refusal.problems().isEmpty()
                            ? Map.of("error", error)
                            : Map.of("error", error, "problems", refusal.problems()));
        } else {
            System.getLogger(Calls.class.getName()).log(Level.ERROR, "a call to the API failed", failure);
            exchange.error(500, "the call failed; see the edge's log");
        }
    }
}
