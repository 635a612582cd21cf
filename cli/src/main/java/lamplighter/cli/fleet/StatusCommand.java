package lamplighter.cli.fleet;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.node.operations.FleetJson;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.status.BoxReport;
import lamplighter.operator.status.Status;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Headroom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Sums up the fleet. Exits 1 while any hostname lacks a live owner that edges reach, but for the moment of a planned move.",
        footer = "%nExample:%n  lamplighter status || lamplighter hosts list --dark")
public final class StatusCommand extends ReportingCommand {
    private static final int DEPARTURES_SHOWN = 3;
    private static final int FAILING_SHOWN = 10;

    @Option(names = "--strict", description = "Exits 1 also while any app is failing or refused, or its state is lost.")
    private boolean strict;

    @Override
    protected int run() {
        Status status = await(context -> Status.read(context, progress()));
        report(FleetJson.status(status), text(status));
        return (strict ? status.allWell() : status.allServed()) ? 0 : 1;
    }

    private static String text(Status status) {
        Roster roster = status.roster();
        var summary = new Table();
        if (roster.halt() != null) {
            summary.row("HALTED", roster.halt());
        }

        summary.row("Hostnames", Words.number(status.hostnames()) + ", " + darkness(status))
                .row("Slots", Words.number(roster.slots()) + ", " + movement(status))
                .row(
                        "Boxes",
                        status.boxes().isEmpty() ? "none" : phrase(BoxReport.tally(status.boxes(), BoxReport::state)))
                .row(
                        "Lease",
                        Quantities.format(roster.timings().lease())
                                + (roster.settings().witness() ? ", witnessed" : ""))
                .row("Epoch", roster.epoch());
        VolumeUse volumes = status.volumes();
        if (volumes.open() > 0) {
            summary.row(
                    "Volumes",
                    "%s open, with %s; %s a minute"
                            .formatted(
                                    Words.number(volumes.open()),
                                    Words.size(volumes.bytes()),
                                    Words.count(volumes.savesPerMinute(), "save")));
        }
        if (volumes.nearlyFull() > 0) {
            summary.row(
                    "Nearly full",
                    "%s, such as that of %s; raise volume-size"
                            .formatted(
                                    Words.count(volumes.nearlyFull(), "volume"),
                                    String.join(", ", volumes.examples())));
        }
        volumes.lost().reversed().stream().limit(FAILING_SHOWN).forEach(loss -> summary.row("UNSAVED", loss.text()));
        roster.departures().reversed().stream()
                .limit(DEPARTURES_SHOWN)
                .forEach(gone -> summary.row(
                        "Left",
                        "%s at %s: %s".formatted(gone.box(), Words.moment(gone.at(), status.now()), gone.cause())));
        status.overBudget().ifPresent(why -> summary.row("BUDGET", "the fleet has outgrown it: " + why));
        if (!status.stuckBoxes().isEmpty()) {
            summary.row(
                    "STUCK",
                    Words.some(status.stuckBoxes(), FAILING_SHOWN)
                            + " can write beats, and no bindings; check their access to apps/ and state/");
        }
        if (!status.lostApps().isEmpty()) {
            summary.row(
                    "LOST",
                    "the state of %s. They are refused: %s"
                            .formatted(Words.some(status.lostApps(), FAILING_SHOWN), LostApps.ADVICE));
        }
        if (!status.unconfirmed().isEmpty()) {
            summary.row(
                    "WAITING",
                    "boxes may be serving, cut off with their witnesses, until their rides end. Once you know that they are off: lamplighter confirm-down "
                            + status.unconfirmed().stream()
                                    .map(Object::toString)
                                    .collect(Collectors.joining(" ")));
        }
        status.edgeAdvice().forEach(advice -> summary.row("Edges", advice));
        status.reach()
                .edgesAtFault()
                .forEach(edge -> summary.row(
                        "Unready",
                        "%s cannot reach %s boxes, which other edges reach"
                                .formatted(
                                        edge,
                                        Words.number(
                                                status.reach().unreachedBy(edge).size()))));
        status.examples()
                .forEach(dark -> summary.row(
                        "Dark", dark.row().name() + ": " + dark.slotStatus().whyDark()));
        noteRest(summary, "Dark", status.darkHostnames() - status.examples().size());
        status.refusedApps().entrySet().stream()
                .limit(FAILING_SHOWN)
                .forEach(app -> summary.row("Refused", "app %s: %s".formatted(app.getKey(), app.getValue())));
        noteRest(
                summary,
                "Refused",
                Math.max(0, status.refusedApps().size() - FAILING_SHOWN) + status.unnamedRefusedApps());
        status.failingApps().stream()
                .limit(FAILING_SHOWN)
                .forEach(app -> summary.row(
                        "Failing",
                        "app %s on %s: %s"
                                .formatted(
                                        app.load().app(),
                                        app.box().name(),
                                        app.load().trouble())));
        noteRest(
                summary,
                "Failing",
                Math.max(0, status.failingApps().size() - FAILING_SHOWN) + status.unnamedFailingApps());
        return status.beating().isEmpty() ? summary.toString() : "%s%n%n%s".formatted(summary, pools(status));
    }

    private static void noteRest(Table summary, String label, long rest) {
        if (rest > 0) {
            summary.row(label, "and %s more; see 'lamplighter hosts list --dark'".formatted(Words.number(rest)));
        }
    }

    private static Table pools(Status status) {
        var table = new Table()
                .row(
                        "POOL",
                        "BOXES",
                        "SERVING",
                        "SLOTS",
                        "FULLEST",
                        "MEMORY",
                        "CPU",
                        "FITS IF LOST",
                        "OLDEST BEAT",
                        "VERSIONS");
        Map<String, Headroom.Pool> uses =
                status.pools().stream().collect(Collectors.toMap(Headroom.Pool::name, pool -> pool));
        status.beating().stream()
                .collect(Collectors.groupingBy(box -> box.profile().pool(), TreeMap::new, Collectors.toList()))
                .forEach((pool, boxes) -> {
                    var slots = boxes.stream()
                            .mapToInt(box -> requireNonNull(box.beat()).load().slots())
                            .summaryStatistics();
                    Headroom.Pool use =
                            uses.getOrDefault(pool, new Headroom.Pool(pool, Resources.NONE, Resources.NONE, null));
                    table.row(
                            pool + (status.roster().drained().contains(Roster.poolMark(pool)) ? " (drained)" : ""),
                            boxes.size(),
                            boxes.stream()
                                    .filter(box -> box.state().equals(BoxState.SERVING.text()))
                                    .count(),
                            slots.getSum(),
                            slots.getMax(),
                            UseText.memory(use.used(), use.capacity()),
                            UseText.cpu(use.used(), use.capacity()),
                            fit(use.shareAfterLoss()),
                            Words.span(Collections.max(boxes, Comparator.comparing(BoxReport::beatAge))
                                    .beatAge()),
                            phrase(BoxReport.tally(
                                    boxes, box -> "on " + box.profile().version())));
                });
        return table;
    }

    private static @Nullable String fit(@Nullable Double share) {
        if (share == null) {
            return null;
        }
        return share.isInfinite() ? "no: no other box" : (share <= 1 ? "yes: " : "no: ") + UseText.percent(share);
    }

    private static String darkness(Status status) {
        long failing = status.failingCount();
        if (status.darkHostnames() == 0 && failing > 0) {
            return "all owned, but " + Words.count(failing, "app") + " failing";
        }
        return status.darkHostnames() == 0
                ? "none dark"
                        + (status.movingHostnames() == 0
                                ? ""
                                : ", " + Words.number(status.movingHostnames()) + " moving")
                : (status.unreadSlots() > 0 ? "at least " : "") + Words.number(status.darkHostnames()) + " dark"
                        + (failing == 0 ? "" : ", and " + Words.count(failing, "app") + " failing");
    }

    private static String movement(Status status) {
        return status.movingSlots() == 0 && status.unreadSlots() == 0
                ? "none moving"
                : (status.unreadSlots() > 0 ? "at least " : "") + Words.number(status.movingSlots()) + " moving";
    }

    private static String phrase(Map<String, Long> tally) {
        return tally.entrySet().stream()
                .map(entry -> Words.number(entry.getValue()) + " " + entry.getKey())
                .collect(Collectors.joining(", "));
    }
}
