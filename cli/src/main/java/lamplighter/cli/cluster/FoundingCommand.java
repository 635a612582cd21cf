package lamplighter.cli.cluster;

import java.time.Clock;
import java.util.List;
import lamplighter.cli.common.ReportingCommand;
import lamplighter.node.Node;
import lamplighter.node.doctor.Doctor;
import lamplighter.node.doctor.Finding;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.s3.Location;

/** A command that can start a cluster where there was none. */
abstract class FoundingCommand extends ReportingCommand {
    final void prepareBucket() {
        prepare(node(), location());
    }

    /** Makes the bucket if it is missing, and fails unless a cluster would be safe there. */
    final void prepare(Node node, Location location) {
        createBucket(node, location);
        if (("/" + location.prefix()).endsWith("/" + Beat.PREFIX)
                && await(
                                node,
                                context -> Session.once(
                                        context, session -> Futures.object(session.context(), Cluster.KEY)))
                        .isEmpty()) {
            throw wrongUsage(
                    "a prefix may not end in 'beats': a cluster one level up would take this one's objects for its beats");
        }
        List<Finding> findings = new Doctor(node, Clock.systemUTC()).examine();
        findings.stream()
                .filter(finding -> finding.verdict() != Finding.Verdict.OK)
                .forEach(err()::println);
        if (!Doctor.passed(findings)) {
            throw new IllegalStateException(location + " is not fit for Lamplighter, so no cluster was made");
        }
    }
}
