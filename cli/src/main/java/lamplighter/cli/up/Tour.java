package lamplighter.cli.up;

import java.nio.file.Path;
import java.util.List;
import lamplighter.cli.common.Table;
import lamplighter.cli.common.Words;
import org.jspecify.annotations.Nullable;

/** What {@code up} prints once the fleet serves: where everything is, and what to try. */
final class Tour {
    private Tour() {}

    /** @param guestbook that image, if there is one */
    static String of(LocalFleet fleet, Path home, int hostnames, @Nullable Path guestbook) {
        var nodes = new Table().row("  store", "pid " + fleet.pid("store"), "http://" + fleet.store());
        for (int i = 0; i < fleet.edges().size(); i++) {
            String name = "edge-" + (i + 1);
            LocalFleet.Edge edge = fleet.edges().get(i);
            nodes.row(
                    "  " + name,
                    "pid " + fleet.pid(name),
                    "http://" + edge.listen() + ", status page on http://" + edge.admin());
        }
        fleet.boxes().forEach(box -> nodes.row("  " + box, "pid " + fleet.pid(box)));

        String hostname = LocalFleet.sample(1);
        String box = fleet.ownerOf(hostname)
                .filter(fleet.boxes()::contains)
                .orElse(fleet.boxes().getFirst());
        String request =
                "-H 'Host: " + hostname + "' http://" + fleet.edges().getFirst().listen() + "/";
        String first = hostnames == 0 ? Shell.lamplighter(List.of("hosts", "add", hostname)) + "\n  " : "";
        return """

                Lamplighter is up, with %1$s. Logs are in %2$s.

                %3$s

                In another terminal:

                  source %4$s
                  %5$scurl -X POST %6$s

                That added one to the app's counter. Now kill %7$s, which serves it, and ask again. Another box answers,
                at a higher generation and with the counter intact:

                  kill -9 %8$d
                  curl --retry 20 --retry-delay 1 --fail --silent %6$s

                See what happened:

                  %9$s
                  %10$s

                A killed agent is sealed at once by its guard. To see a silent death, which waits out the lease,
                freeze a box with kill -STOP instead, and wake it with kill -CONT.

                %11$s

                Ctrl-C stops everything.""".formatted(
                        Words.count(hostnames, "sample hostname"),
                        home.resolve("logs"),
                        nodes,
                        Shell.quote(home.resolve(LocalFleet.ENV_FILE).toString()),
                        first,
                        request,
                        box,
                        fleet.pid(box),
                        Shell.lamplighter(List.of("hosts", "show", hostname)),
                        Shell.lamplighter(List.of("status")),
                        ofVolumes(fleet, home, guestbook));
    }

    private static String ofVolumes(LocalFleet fleet, Path home, @Nullable Path guestbook) {
        if (guestbook == null) {
            return "To see a database survive its box, install sqlite3, and run this as root with --app-runtime runc.";
        }
        return """
                Files follow an app too. This one adds a row to a SQLite database on a volume. Kill the box that it names,
                and another answers with every row:

                  %1$s
                  %2$s
                  curl -X POST %3$s
                  kill -9 $(cat %4$s/BOX.pid)
                  curl --retry 20 --retry-delay 1 --fail --silent %3$s""".formatted(
                        Shell.lamplighter(List.of(
                                "apps",
                                "create",
                                "guestbook",
                                "image=rootfs:" + guestbook,
                                "command=" + SampleImage.COMMAND,
                                "volume=/data")),
                        Shell.lamplighter(List.of("hosts", "add", "guestbook.example.com", "--app", "guestbook")),
                        "-H 'Host: guestbook.example.com' http://"
                                + fleet.edges().getFirst().listen() + "/",
                        Shell.quote(home.toString()));
    }
}
