package lamplighter.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import lamplighter.cli.common.Converters;
import lamplighter.operator.fleet.Init;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description =
                "Makes the bucket if it is missing, checks the store, and starts a cluster in it. Safe to repeat.",
        footer = "%nExample:%n  lamplighter init --bucket s3://fleet --endpoint http://127.0.0.1:9000")
public final class InitCommand extends FoundingCommand {
    @Option(
            names = "--slots",
            paramLabel = "N",
            converter = Converters.Slots.class,
            description = "Each app has an object of its own up to this many apps; beyond it they share (default: "
                    + CatalogHead.DEFAULT_SLOTS + ").")
    private @Nullable Integer slots;

    @Override
    protected int run() {
        if (slots != null) {
            new Deadlines(new Timings(Settings.DEFAULT, 1), slots).objection().ifPresent(why -> {
                throw new IllegalStateException(
                        why + ". Start with fewer, and raise both with 'lamplighter cluster set'");
            });
        }
        prepareBucket();
        Init.Result result = await(context -> Init.run(context, requireNonNullElse(slots, CatalogHead.DEFAULT_SLOTS)));
        if (slots != null && slots != result.slotLimit()) {
            err().println("The cluster keeps slots=" + result.slotLimit()
                    + "; 'lamplighter cluster set' can raise it.");
        }
        String id = result.cluster();
        report(
                object().put("cluster", id).put("created", result.created()).put("slots", result.slotLimit()),
                result.created()
                        ? "Made cluster " + id + " in " + location() + "."
                        : location() + " already holds cluster " + id + ".");
        return 0;
    }
}
