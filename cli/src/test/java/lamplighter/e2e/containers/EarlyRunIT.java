package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.protocol.state.beat.Beat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Containers are started on box b while box a's lease runs out. That lease is the longest, so that they wait for ten seconds or more. */
@Execution(ExecutionMode.CONCURRENT)
class EarlyRunIT {
    private static final int LEASE_SECONDS = 20;
    private static final String OUTSIDE = "198.51.100.7";
    private static final String READ_STATE =
            "wget -Y off -SO- --header \"Authorization: Bearer $LAMPLIGHTER_STATE_TOKEN\" \"$LAMPLIGHTER_STATE_URL\" 2>&1";

    /** It goes on without its database, and leaves the attempt open. */
    private static final String KEEPS_ITS_SOCKET =
            "(nc %s 6901 </dev/null; touch /tmp/answered) & sleep 3; [ -e /tmp/answered ] || met=no-answer"
                    .formatted(OUTSIDE);

    /** Each has the name of its run in {@code $run}, and then serves what it has left in {@code $met}. */
    private static final Map<String, String> APPS = Map.of(
            "talks",
            "echo output of $run",
            "eager",
            "tftp -g -r $run -l /dev/null %s $TFTP 2>/dev/null &".formatted(OUTSIDE),
            "patient",
            "%s | grep -q HTTP/ && echo state for $run".formatted(READ_STATE),
            "hasty",
            "timeout 3 %s | grep -q HTTP/ || met=no-state".formatted(READ_STATE),
            "dials",
            "timeout 3 nc %s 6901 </dev/null; [ $? = 1 ] || met=no-answer".formatted(OUTSIDE),
            "keeps",
            KEEPS_ITS_SOCKET,
            "keeps-too",
            KEEPS_ITS_SOCKET,
            "quits",
            "timeout 3 %s | grep -q HTTP/ || exit 1".formatted(READ_STATE),
            "never",
            ":");

    /** Each run notes its name there first, and must find those of box a, and none of a run that was lost. */
    private static final Set<String> WITH_VOLUMES = Set.of("patient", "hasty", "dials", "keeps-too");

    /** A run's first, and the box that the bucket named just after it came. */
    private record Datagram(String run, String owner) {}

    private final List<Datagram> datagrams = new CopyOnWriteArrayList<>();

    @TempDir
    Path dir;

    private DatagramSocket outside;
    private Cluster cluster;
    private Daemon edge;
    private Daemon owner;
    private Daemon heir;

    private void wakeOnOneOfTwoBoxes(Collection<String> apps) throws IOException {
        String[] flags = {
            "--app-runtime=runc", "--app-image=oci:" + TestImages.layout() + ":shell", "--app-allow=" + OUTSIDE
        };
        TestImages.sh("ip address replace $1/32 dev lo", OUTSIDE);
        outside = new DatagramSocket(new InetSocketAddress(OUTSIDE, 0));
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off", "lease=" + LEASE_SECONDS + "s");
        apps.forEach(app -> cluster.ok(
                "apps",
                "create",
                app,
                "early-start=" + (app.equals("never") ? "off" : "on"),
                "volume=" + (WITH_VOLUMES.contains(app) ? "/data" : "off"),
                "env.TFTP=" + outside.getLocalPort(),
                "command=sh -c 'eval \"$APP\"'",
                """
                env.APP=run=$LAMPLIGHTER_BOX-$LAMPLIGHTER_GENERATION met=fine
                if [ -d /data ]; then
                  echo $run >>/data/runs
                  grep -q ^a- /data/runs && [ $(grep -c $run /data/runs) = 1 ] || met=$(cat /data/runs)
                fi
                %s
                echo $run $met >/tmp/index.html
                exec httpd -f -p $PORT -h /tmp
                """.formatted(APPS.get(app))));
        apps.forEach(app -> cluster.ok("hosts", "add", app + ".example", "--app=" + app));
        edge = cluster.edge("e");
        owner = cluster.box("a", flags);
        cluster.awaitSettled(1);
        apps.forEach(app -> answerOf(app, "a"));
        heir = cluster.box("b", flags);
        cluster.awaitSettled(2);
        apps.forEach(app -> answerOf(app, "a"));
        Thread.ofPlatform().daemon().start(this::noteDatagrams);
        try (var objects = cluster.storedObjects()) {
            await("apps that have run for a whole lease")
                    .atMost(PATIENCE)
                    .until(() ->
                            Beat.decode(objects.text("beats/a").getBytes(UTF_8)).orElseThrow().load().apps().stream()
                                            .filter(app -> app.routed() != null
                                                    && app.routed().age() >= LEASE_SECONDS)
                                            .count()
                                    == apps.size());
        }
    }

    @AfterEach
    void stop() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
        Optional.ofNullable(outside).ifPresent(DatagramSocket::close);
    }

    @Test
    void theyActOnlyOnceTheyAreAdoptedAndThoseThatGaveUpStartAfresh() throws IOException {
        wakeOnOneOfTwoBoxes(APPS.keySet());

        owner.powerOff();

        for (String app : APPS.keySet()) {
            assertThat(answerOf(app, "b")).isEqualTo(runOf(app) + " fine");
        }
        String talks = runOf("talks");
        heir.awaitLog(
                        "output of " + talks,
                        "state for " + runOf("patient"),
                        "app talks was adopted",
                        "app patient was adopted")
                .containsSubsequence("app talks started early", "claimed slot", "output of " + talks)
                .containsSubsequence("app patient started early", "claimed slot", "state for")
                .containsOnlyOnce("output of")
                .doesNotContain("app never started early", " failed: ");
        await().atMost(PATIENCE).until(() -> !datagrams.isEmpty());
        assertThat(datagrams).containsExactly(new Datagram(runOf("eager"), "b"));
    }

    /** A slow machine may let the lease run out after all. Box b must then own the app before it acts. */
    @Test
    void aFalseAlarmLeavesNoTrace() throws IOException {
        wakeOnOneOfTwoBoxes(List.of("eager", "talks"));
        String first = answerOf("talks", "a");

        owner.signal("STOP");
        await().atMost(PATIENCE).until(() -> isRunningOn(heir, "httpd"));
        owner.signal("CONT");

        heir.awaitLogPattern("app talks lost its early run|claimed slot");
        if (!heir.log().contains("claimed slot")) {
            await().atMost(PATIENCE).until(() -> !isRunningOn(heir, "httpd"));
            assertThat(answerOf("talks", "a")).isEqualTo(first);
            assertThat(heir.log()).doesNotContain("output of", " failed: ");
        }
        assertThat(datagrams).allMatch(datagram -> datagram.run().startsWith(datagram.owner()));
    }

    private static boolean isRunningOn(Daemon box, String program) {
        return box.process().descendants().anyMatch(process -> {
            try {
                return Files.readString(Path.of("/proc/" + process.pid(), "cmdline"))
                        .startsWith(program);
            } catch (IOException _) {
                return false;
            }
        });
    }

    /** Each is a request of TFTP: two bytes, and then a file's name. */
    private void noteDatagrams() {
        var seen = new HashSet<String>();
        try {
            while (true) {
                var packet = new DatagramPacket(new byte[512], 512);
                outside.receive(packet);
                String run = new String(packet.getData(), 2, packet.getLength() - 2, UTF_8).replaceAll("\0.*", "");
                if (run.startsWith("b-") && seen.add(run)) {
                    datagrams.add(new Datagram(run, runOf("eager").substring(0, 1)));
                }
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private String answerOf(String app, String box) {
        return edge.awaitReply(
                        app + ".example",
                        reply -> reply.statusCode() == 200 && reply.body().startsWith(box + "-"))
                .body()
                .strip();
    }

    private String runOf(String app) {
        JsonNode shown = cluster.json("hosts", "show", app + ".example");
        return shown.path("box").asText() + "-" + shown.path("generation").asLong();
    }
}
