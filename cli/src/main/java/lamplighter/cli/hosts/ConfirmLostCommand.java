package lamplighter.cli.hosts;

import lamplighter.cli.common.ReportingCommand;
import lamplighter.protocol.operator.hosts.HostChanges;
import picocli.CommandLine.Command;

@Command(
        name = "confirm-lost",
        description = {
            "Lets new hostnames have default apps again, after a 'recover'.",
            "A new customer may then get the name of an app that the bucket has forgotten, so after a restore first remove what former customers' apps"
                    + " have left outside the bucket."
        },
        footer = "%nExample:%n  lamplighter apps confirm-lost")
final class ConfirmLostCommand extends ReportingCommand {
    @Override
    protected int run() {
        boolean changed = change(HostChanges::confirmLostApps);
        report(
                object().put("changed", changed),
                changed ? "New hostnames get default apps again." : "No loss was waiting to be confirmed.");
        return 0;
    }
}
