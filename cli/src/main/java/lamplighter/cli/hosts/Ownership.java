package lamplighter.cli.hosts;

import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.SlotStatus;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Member;

/** The part that {@code hosts show} and {@code apps show} share: who serves it or why nobody does, and its last move. */
record Ownership(AppReport report) {

    Table addTo(Table table) {
        SlotStatus slotStatus = report.slotStatus();
        Member server = slotStatus.server();
        Binding binding = report.binding();
        if (server != null) {
            Profile profile = server.profile();
            table.row("Box", "%s in pool %s, at %s".formatted(profile.box(), profile.pool(), profile.address()))
                    .row("Incarnation", server.incarnation());
        }
        if (report.versions().isSuspended()) {
            table.row(
                    "Suspended",
                    "until 'lamplighter apps resume %s'".formatted(report.app().name()));
        }
        String why = report.whyDark();
        if (why != null) {
            table.row("Dark", why);
        }
        StoreTime since = report.darkSince();
        if (since != null) {
            table.row("Dark since", Words.moment(since, report.now()));
        }
        table.row("Slot", report.app().slot());
        if (binding != null && binding.generation() > 0) {
            table.row("Generation", report.generation())
                    .row("Last moved", Words.moment(binding.since(), report.now()) + ": " + binding.cause());
        }
        return table;
    }
}
