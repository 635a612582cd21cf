package lamplighter.drill.observe;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Attachment.Edge;

/** Has the apps of a container fleet fill their databases before a drill, and check them after it. Neither is measured. */
public record Databases(Edges edges, int atOnce) {
    public static final int DONE = 204;
    public static final int DAMAGED = 500;

    private static final int MORE_TO_DO = 202;
    private static final long LONGEST_STALL = 120 * Time.SECOND;
    private static final long LONGEST_CHECK = 40 * Time.SECOND;

    /** Wakes each app too. Returns the last status of each, and gives up once none has got further for a while. */
    public Map<String, Integer> fill(List<String> apps) {
        var deadline = new AtomicLong(Time.now() + LONGEST_STALL);
        return each(apps, (http, app) -> {
            int status = 0;
            while (status != DONE && Time.now() < deadline.get()) {
                status = ask(http, "POST", app, "/grow");
                if (status == DONE || status == MORE_TO_DO) {
                    deadline.set(Time.now() + LONGEST_STALL);
                } else {
                    Time.sleep(500 * Time.MILLISECOND);
                }
            }
            return status;
        });
    }

    /** Returns each app's status. It is 0 for those that there was no time for. */
    public Map<String, Integer> check(List<String> apps) {
        long deadline = Time.now() + LONGEST_CHECK;
        return each(apps, (http, app) -> Time.now() < deadline ? ask(http, "GET", app, "/check") : 0);
    }

    private interface Work {
        int on(Http http, String app) throws InterruptedException;
    }

    private Map<String, Integer> each(List<String> apps, Work work) {
        var statuses = new ConcurrentHashMap<String, Integer>();
        try (var http = new Http("databases", Traffic.TIMEOUT, Integer.MAX_VALUE);
                ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
            for (String app : apps) {
                statuses.put(app, 0);
                var _ = threads.submit(() -> statuses.put(app, work.on(http, app)));
            }
        }
        return statuses;
    }

    private int ask(Http http, String method, String app, String path) {
        List<Edge> up = edges.up();
        Edge edge = up.get(Math.floorMod(app.hashCode(), up.size()));
        return http.call(new Http.Request(edge.listen(), method, path, Map.of("Host", app), ""))
                .status();
    }
}
