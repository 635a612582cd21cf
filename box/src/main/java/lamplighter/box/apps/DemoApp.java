package lamplighter.box.apps;

import static io.netty.handler.codec.http.HttpHeaderNames.ALLOW;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import lamplighter.apps.AppHost;
import lamplighter.apps.AppRequest;
import lamplighter.apps.AppRun;
import lamplighter.apps.AppTimeouts;
import lamplighter.apps.Machine;
import lamplighter.apps.RunTenure;
import lamplighter.apps.StartQueue;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import org.jspecify.annotations.Nullable;

/**
 * {@code --demo-app}: a counter inside the agent. It shows only counts that are saved. Each POST takes the next number
 * and commits it as the total, so one whose commit is unknown is counted once or not at all, and never twice.
 */
public final class DemoApp implements AppRun {

    private final String box;
    private final Scheduler traffic;
    private final RunTenure tenure;
    private final AppRun.Listener listener;
    private long issued;
    private boolean stopped;

    record State(long count) {}

    record Answer(String app, String box, long generation, long count) {}

    private DemoApp(String box, Scheduler traffic, RunTenure tenure, AppRun.Listener listener) {
        this.box = box;
        this.traffic = traffic;
        this.tenure = tenure;
        this.listener = listener;
        traffic.execute(listener::started);
    }

    public static AppHost on(String box, Scheduler traffic, AppMetrics metrics) {
        return new AppHost(
                new AppRun.Starter() {
                    @Override
                    public AppRun start(RunTenure tenure, Listener listener) {
                        return new DemoApp(box, traffic, tenure, listener);
                    }

                    @Override
                    public boolean canShutOff() {
                        return true; // It connects to nothing.
                    }
                },
                new StartQueue(Machine.BOUNDLESS, traffic),
                null,
                AppTimeouts.DEFAULT.start(),
                Duration.ZERO,
                traffic,
                new AppLog(metrics, System.Logger.Level.DEBUG));
    }

    @Override
    public void dial(Consumer<Boolean> listens) {
        listens.accept(true);
    }

    @Override
    public Timer probe(String path, @Nullable AppRequest like, IntConsumer answered) {
        return traffic.after(Duration.ZERO, () -> answered.accept(OK.code()));
    }

    @Override
    public void serve(AppRequest admitted) {
        var request = (AdmittedRequest) admitted;
        var read = new CompletableFuture<AppTenure.State>();
        tenure.readState(read::complete);
        if (read.isDone()) {
            serve(request, read.join());
        } else {
            var _ = read.thenAccept(state -> traffic.execute(() -> serve(request, state)));
        }
    }

    private void serve(AdmittedRequest request, AppTenure.State state) {
        if (stopped || !(state instanceof AppTenure.State.Known(byte[] stored, var _, var _, var _, var _))) {
            request.fail(GATEWAY_TIMEOUT, "its count could not be read");
            return;
        }
        Optional<State> saved = stored == null ? Optional.of(new State(0)) : Json.decode(stored, State.class);
        if (saved.isEmpty()) {
            request.exchange().fail(BAD_GATEWAY, "The app's state is not the demo app's.");
            return;
        }
        switch (request.exchange().request().method().name()) {
            case "GET", "HEAD" -> answer(request, saved.get().count());
            case "POST" -> addOne(request, saved.get().count());
            default -> {
                var response = new DefaultFullHttpResponse(HTTP_1_1, METHOD_NOT_ALLOWED);
                response.headers().set(ALLOW, "GET, HEAD, POST");
                request.exchange().respond(response);
            }
        }
    }

    private void addOne(AdmittedRequest request, long saved) {
        issued = Math.max(issued, saved) + 1;
        long count = issued;
        tenure.commit(
                Json.encode(new State(count)),
                outcome -> traffic.execute(() -> {
                    switch (outcome) {
                        case SAVED -> answer(request, count);
                        case FENCED -> request.fail(BAD_GATEWAY, "the box no longer owns the app");
                        case UNKNOWN -> request.fail(GATEWAY_TIMEOUT, "its count is not known to be saved");
                    }
                }));
    }

    private void answer(AdmittedRequest request, long count) {
        byte[] body = Json.encode(new Answer(tenure.app().name(), box, tenure.generation(), count));
        var response = new DefaultFullHttpResponse(HTTP_1_1, OK, Unpooled.wrappedBuffer(body, new byte[] {'\n'}));
        response.headers().set(CONTENT_TYPE, APPLICATION_JSON);
        request.exchange().respond(response);
    }

    @Override
    public boolean isInsideAgent() {
        return true;
    }

    @Override
    public void stop() {
        if (!stopped) {
            stopped = true;
            traffic.execute(() -> listener.gone(AppRun.Exit.CLEAN, "stopped"));
        }
    }

    @Override
    public void kill() {
        stop();
    }
}
