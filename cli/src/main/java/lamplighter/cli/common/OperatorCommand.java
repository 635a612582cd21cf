package lamplighter.cli.common;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Clock;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import lamplighter.node.BootClock;
import lamplighter.node.BucketOptions;
import lamplighter.node.LogFormat;
import lamplighter.node.Logs;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.node.operations.Operator;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.s3.BucketAdmin;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that needs only the bucket: it runs an operator's action, waits for it, and prints text or JSON. */
public abstract class OperatorCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private BucketOptions bucket;

    private final LocalTick givenAt = BootClock.now();

    private @Nullable Node node;
    private volatile @Nullable Node spare;
    private volatile @Nullable Lanes lanes;
    private @Nullable ProgressBar progress;

    /** Returns the exit code. */
    protected abstract int run() throws IOException;

    @Override
    public final Integer call() throws IOException {
        Logs.install(LogFormat.TEXT, System.Logger.Level.WARNING, Clock.systemUTC());
        try {
            return run();
        } finally {
            if (node != null) {
                node.close();
            }
            if (spare != null) {
                spare.close();
            }
            if (lanes != null) {
                lanes.close();
            }
        }
    }

    /** Made on first use, so that bad input is refused without a connection. */
    protected final Node node() {
        if (node == null) {
            node = connect();
        }
        return node;
    }

    /** For what must go on while the first one's thread is busy. */
    private Node spare() {
        if (spare == null) {
            spare = connect();
        }
        return spare;
    }

    /** The same context, for an action that copies volumes. A command has one such. */
    protected final Context forVolumes(Context context) {
        var made = new Lanes(context, this::connect);
        lanes = made;
        return context.on(made);
    }

    private Node connect() {
        var made = new Node(Role.CLI, spec.name(), bucket.config(), Clock.systemUTC());
        made.refuseOldAddress();
        return made;
    }

    /** Starts the action on the protocol thread, and throws what it fails with. */
    protected final <T> T await(Function<Context, CompletableFuture<T>> action) {
        return await(node(), action);
    }

    protected final <T> T await(Node on, Function<Context, CompletableFuture<T>> action) {
        Context context = on.context()
                .sentBy(new Sender(() -> true, () -> BootClock.now().since(givenAt), ConditionOptions.of(spec)));
        try {
            return CompletableFuture.completedFuture(context)
                    .thenComposeAsync(action, context.scheduler())
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            progress().clear();
        }
    }

    /** Changes the catalog, and deletes the pages that this replaced before the process exits. */
    protected final <T> T change(Function<HostChanges, CompletableFuture<T>> action) {
        return operate(operator -> action.apply(operator.changes()));
    }

    /** The same for an operation that the API has too. */
    protected final <T> T operate(Function<Operator, CompletableFuture<T>> operation) {
        return await(context -> {
            var changes = new HostChanges(context, _ -> spare().context()).givenAt(givenAt);
            return operation
                    .apply(new Operator(node(), context, changes, progress()))
                    .thenCompose(result -> changes.tidied().thenApply(_ -> result));
        });
    }

    /** As the roster has it. That is read even if the fleet is halted. */
    protected final String clusterId() {
        return await(context -> Session.once(
                context,
                session -> session.rosterEvenIfHalted()
                        .thenApply(_ -> requireNonNull(session.rosters().head()).cluster())));
    }

    protected final EdgeDirectory.Listing edgeDirectory() {
        return EdgeDirectory.Listing.in(
                await(context -> Futures.object(context, EdgeDirectory.KEY)).orElse(null));
    }

    protected final synchronized ProgressBar progress() {
        if (progress == null) {
            progress = new ProgressBar(err());
        }
        return progress;
    }

    protected static void createBucket(Node node, Location location) {
        try {
            node.bucketAdmin().createIfMissing();
        } catch (BucketAdmin.Failed e) {
            throw new IllegalStateException("cannot reach or make " + location + ": " + e.getMessage(), e);
        }
    }

    protected final StoreConfig config() {
        return bucket.config();
    }

    protected final Location location() {
        return bucket.location();
    }

    /** Whether both standard input and standard output are. */
    protected static boolean isOnATerminal() {
        return ProgressBar.isOnATerminal();
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    protected final ParameterException wrongUsage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    /** For lists of arguments: picocli would report one that its converter rejects only as unmatched. */
    protected final <T> T usable(Supplier<T> parse) {
        try {
            return parse.get();
        } catch (IllegalArgumentException e) {
            throw wrongUsage(requireNonNull(e.getMessage()));
        }
    }

    protected static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }
}
