package lamplighter.runner.guard;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import lamplighter.node.BucketOptions;
import lamplighter.node.ClockSkewOption;
import lamplighter.node.LogOptions;
import lamplighter.node.MessagePipe;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.node.Signals;
import lamplighter.node.upgrade.Installation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The guard's process. It talks to its agent on standard input and output, and ends with it, and no signal short of SIGKILL ends it sooner. */
@Command(name = "guard", hidden = true, description = "Started by `box`: stops its apps when it cannot.")
public final class GuardCommand implements Callable<Integer> {
    @Option(names = "--name", required = true, description = "The box's name.")
    private String name;

    @Mixin
    private BucketOptions bucket;

    @Mixin
    private ClockSkewOption skew;

    @Mixin
    private LogOptions log;

    @Override
    public Integer call() {
        for (String signal : List.of("TERM", "INT", "HUP", "USR2")) {
            Signals.handle(signal, () -> {});
        }
        log.install(skew.clock());
        Installation.keepOwnCode();
        List<String> forKeeper = Stream.concat(bucket.arguments().stream(), log.arguments().stream())
                .toList();
        try (var node = new Node(Role.GUARD, name, bucket.config(), skew.clock())) {
            Guard guard = node.ask(
                            () -> new Guard(node.context(), name, new MessagePipe<>(0, 1), node::follow, forKeeper))
                    .join();
            return guard.finished().join() ? 0 : 1;
        }
    }
}
