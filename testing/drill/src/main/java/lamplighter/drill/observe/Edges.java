package lamplighter.drill.observe;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Answer;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Json;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Recorder;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;

/** The one way to send a request through an edge, so that every answer is recorded. */
public final class Edges {
    private final List<Edge> all;
    private final Recorder recorder;
    private final KnownOwners owners;
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final Set<Note.AppStart> starts = ConcurrentHashMap.newKeySet();
    private volatile List<Edge> up;

    Edges(List<Edge> all, Recorder recorder, KnownOwners owners) {
        this.all = all;
        this.recorder = recorder;
        this.owners = owners;
        up = all;
    }

    /** Takes an edge out of the rotation or puts it back, as a load balancer with a perfect health check would. */
    public synchronized void setUp(String name, boolean isUp) {
        if (isUp) {
            down.remove(name);
        } else {
            down.add(name);
        }
        up = all.stream().filter(edge -> !down.contains(edge.name())).toList();
    }

    public List<Edge> all() {
        return all;
    }

    List<Edge> up() {
        return up;
    }

    void ask(Sender sender, long timeout, long due, Kind kind, Edge edge, String hostname, Consumer<Exchange> then) {
        var request =
                new Http.Request(edge.listen(), kind.isPost() ? "POST" : "GET", "/", Map.of("Host", hostname), "");
        sender.send(request, timeout, reply -> {
            JsonNode body = Json.treeOrMissing(reply.status() == 200 ? reply.body() : "");
            noteStart(body);
            then.accept(record(
                    due,
                    kind,
                    edge,
                    hostname,
                    reply.status() == 200 ? Answer.of(body) : Answer.failed(reply.status(), reply.refusal())));
        });
    }

    private void noteStart(JsonNode body) {
        if (body.has("began_ms")) {
            Answer from = Answer.of(body);
            var start = new Note.AppStart(
                    from.app(),
                    from.box(),
                    from.generation(),
                    body.path("start_cpu_ms").asLong() * Time.MILLISECOND,
                    body.path("began_ms").asLong() * Time.MILLISECOND,
                    body.path("opened_ms").asLong() * Time.MILLISECOND,
                    body.path("loaded_ms").asLong() * Time.MILLISECOND,
                    body.path("listened_ms").asLong() * Time.MILLISECOND);
            if (starts.add(start)) {
                recorder.note(start);
            }
        }
    }

    /** Records an exchange that ends now. */
    Exchange record(long due, Kind kind, Edge edge, String hostname, Answer answer) {
        Exchange exchange = recorder.exchange(now -> new Exchange(due, now, kind, edge.name(), hostname, answer));
        if (answer.ok()) {
            owners.sawOwner(hostname, answer.box(), answer.generation());
        }
        return exchange;
    }

    /** One of those that are up, or of all if none is. */
    Edge any(Random random) {
        List<Edge> now = up;
        List<Edge> choices = now.isEmpty() ? all : now;
        return choices.get(random.nextInt(choices.size()));
    }
}
