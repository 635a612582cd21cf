package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractStringAssert;

/** A running store, box or edge. Addresses are {@code host:port}. */
public record Daemon(String name, Process process, String listen, String admin, Path logFile) {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    /** One request to the listener, for that hostname. */
    public HttpResponse<String> request(String method, String hostname, String path) {
        return send(to(listen, path).header("Host", hostname).method(method, HttpRequest.BodyPublishers.noBody()));
    }

    /** One GET to the admin port. */
    public HttpResponse<String> admin(String path) {
        return send(to(admin, path));
    }

    /** Any call to the admin port. */
    public HttpResponse<String> call(String token, String method, String path, String body) {
        return send(to(admin, path)
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body)));
    }

    /** The sum of the samples in {@code /metrics} whose lines start that way. */
    public double metric(String prefix) {
        return admin("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Asks this edge for the hostname until an app answers, and returns the app's JSON. */
    public JsonNode served(String hostname) {
        return served(hostname, _ -> true);
    }

    /** As above, until the answer is one that is wanted. */
    public JsonNode served(String hostname, Predicate<JsonNode> wanted) {
        return Launcher.parse(awaitReply(
                        hostname, reply -> reply.statusCode() == 200 && wanted.test(Launcher.parse(reply.body())))
                .body());
    }

    public HttpResponse<String> awaitReply(String hostname, Predicate<HttpResponse<String>> wanted) {
        return await(name + " answering for " + hostname + "; its log is " + logFile)
                .atMost(Cluster.PATIENCE)
                .ignoreException(UncheckedIOException.class)
                .until(() -> request("GET", hostname, "/"), wanted);
    }

    /** Adds one to the demo app's counter. Only a refusal is tried again, since no app has seen that. */
    public JsonNode increment(String hostname) {
        HttpResponse<String> reply = await().atMost(Cluster.PATIENCE)
                .until(
                        () -> request("POST", hostname, "/"),
                        answer -> answer.headers()
                                .firstValue("Lamplighter-Refused")
                                .isEmpty());
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return Launcher.parse(reply.body());
    }

    public void awaitListening() {
        awaitPort(listen);
    }

    public void awaitAdminPort() {
        awaitPort(admin);
    }

    private void awaitPort(String address) {
        URI uri = URI.create("http://" + address);
        await(name + " listening")
                .atMost(Cluster.PATIENCE.multipliedBy(3)) // The launcher may have to build first.
                .failFast(() -> assertThat(process.isAlive()).as(this::log).isTrue())
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> new Socket(uri.getHost(), uri.getPort()).close());
    }

    /** Waits until the log has each of these texts, and returns it for further checks. */
    public AbstractStringAssert<?> awaitLog(String... texts) {
        await().atMost(Cluster.PATIENCE).untilAsserted(() -> assertThat(log()).contains(texts));
        return assertThat(log());
    }

    public AbstractStringAssert<?> awaitLogPattern(String pattern) {
        await().atMost(Cluster.PATIENCE).untilAsserted(() -> assertThat(log()).containsPattern(pattern));
        return assertThat(log());
    }

    /** What is written so far. A node's log lags its replies, so expect a line with {@link #awaitLog}. */
    public String log() {
        try {
            return Files.readString(logFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** SIGKILL to this process alone: a box's guard lives on. */
    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Ends it with its guard and apps, all frozen first so that none sees another go. */
    public void powerOff() {
        if (!process.isAlive()) {
            return; // descendants() and onExit() go by its id alone, which may be another process's by now.
        }
        List<ProcessHandle> family = Stream.concat(Stream.of(process.toHandle()), process.descendants())
                .filter(ProcessHandle::isAlive)
                .toList();
        if (!family.isEmpty()) {
            signal("STOP", family);
            family.forEach(ProcessHandle::destroyForcibly);
        }
        process.onExit().join();
    }

    /** Sends SIGTERM, and returns the exit code. */
    public int terminate() {
        process.destroy();
        return awaitExit();
    }

    /** Returns the exit code. */
    public int awaitExit() {
        return process.onExit()
                .orTimeout(Cluster.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join()
                .exitValue();
    }

    /** Sends a signal, such as {@code STOP}, to this process alone. */
    public void signal(String signal) {
        signal(signal, List.of(process.toHandle()));
        if (signal.equals("STOP")) {
            // Its threads stop only once the one that takes the signal has had a core.
            await().pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(2))
                    .atMost(Cluster.PATIENCE)
                    .until(this::hasBegunToStop);
        }
    }

    private boolean hasBegunToStop() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid(), "task"))) {
            return !process.isAlive() || threads.anyMatch(Daemon::isStopped);
        } catch (IOException | UncheckedIOException _) {
            return true; // It has ended.
        }
    }

    private static boolean isStopped(Path thread) {
        try {
            return Files.readString(thread.resolve("status")).contains("State:\tT");
        } catch (IOException _) {
            return false;
        }
    }

    /** It leaves out those that have ended, whose ids may by now be another test's. */
    public static void signal(String signal, List<ProcessHandle> processes) {
        String pids = processes.stream()
                .filter(ProcessHandle::isAlive)
                .map(handle -> Long.toString(handle.pid()))
                .collect(Collectors.joining(" "));
        try {
            new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + " " + pids)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpRequest.Builder to(String address, String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).timeout(Cluster.PATIENCE);
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) {
        try {
            return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
