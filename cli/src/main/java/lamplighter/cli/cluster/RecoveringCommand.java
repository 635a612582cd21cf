package lamplighter.cli.cluster;

import lamplighter.cli.common.Words;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import picocli.CommandLine.Option;

/** A command that fences the whole fleet and starts it afresh. */
abstract class RecoveringCommand extends FoundingCommand {
    @Option(
            names = "--none-cut-off",
            description = "Says that every site is off or reaches the bucket, so that no ride need be waited out.")
    boolean noneCutOff;

    @Option(
            names = "--wait-for-rides",
            description =
                    "Waits even if a box that is cut off may ride for over 10 minutes. The fleet is halted meanwhile.")
    boolean waitForRides;

    final RiderPolicy riders() {
        return noneCutOff ? RiderPolicy.NONE_CUT_OFF : waitForRides ? RiderPolicy.WAIT : RiderPolicy.USUAL;
    }

    /** @param caveat what is lost and cannot be listed */
    final void report(String verb, Recovery.Result result, String caveat) {
        var json = object().put("generation_floor", result.floor())
                .put("boxes_fenced", result.boxesFenced())
                .put("hostnames", result.hostnames());
        result.losses().forEach(json.putArray("losses")::add);
        result.lostApps().forEach(json.putArray("lost_apps")::add);
        var text = new StringBuilder("%s %s, after fencing %s. Every generation from now on is above %d."
                .formatted(
                        verb,
                        Words.count(result.hostnames(), "hostname"),
                        Words.count(result.boxesFenced(), "box"),
                        result.floor()));
        result.losses().forEach(loss -> text.append("%nNote: %s.".formatted(loss)));
        text.append("%nNote: %s.".formatted(caveat));
        if (!result.lostApps().isEmpty()) {
            text.append("%nRefused, since their state is lost: %s.%nNext: %s."
                    .formatted(Words.some(result.lostApps()), LostApps.ADVICE));
        }
        report(json.put("caveat", caveat), text);
        if (!out().checkError()) {
            // The recovery is complete, whatever becomes of this.
            await(context -> Recovery.reported(context, result).exceptionally(_ -> null));
        }
    }
}
