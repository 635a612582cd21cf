package lamplighter.transport.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * What a box offers to calls. A call's first frame names a service, and the box answers with an empty frame, or with why not. Each call then runs
 * on a virtual thread. Each service has a limit of its own, so none can shut another out.
 */
public final class CallServices {
    /** An edge gives up an unused call sooner. */
    static final Duration IDLE = Duration.ofSeconds(10);

    private static final System.Logger LOG = System.getLogger(CallServices.class.getName());

    private final Map<String, Offer> offers = new ConcurrentHashMap<>();

    private record Offer(Service service, Semaphore places) {}

    public interface Service {
        /** The call is closed when this ends. */
        void serve(Call call) throws IOException, InterruptedException;
    }

    public interface Query<Q> {
        Record answer(Q question) throws IOException, InterruptedException;
    }

    /** For {@link BoxCalls#open}. Calls beyond the limit are refused. */
    public void serve(String name, int mostAtOnce, Service service) {
        offers.put(name, new Offer(service, new Semaphore(mostAtOnce)));
    }

    /** For {@link BoxCalls#ask}. */
    public <Q> void answer(String name, int mostAtOnce, Class<Q> question, Query<Q> query) {
        serve(name, mostAtOnce, call -> {
            while (true) {
                call.send(query.answer(call.receive(question, IDLE)), IDLE);
            }
        });
    }

    /** Takes a known edge's connection, on its event loop. */
    public void accept(Channel channel) {
        var call = new Call(channel);
        Thread.ofVirtual().name("call").start(() -> {
            try (call) {
                dispatch(call);
            } catch (IOException | InterruptedException e) {
                LOG.log(Level.DEBUG, () -> "a call ended: " + e);
            }
        });
    }

    private void dispatch(Call call) throws IOException, InterruptedException {
        Offer offer = offers.get(new String(call.receive(IDLE), UTF_8));
        if (offer == null) {
            call.send("it has no such service".getBytes(UTF_8), IDLE);
        } else if (!offer.places().tryAcquire()) {
            call.send("it has too many such calls".getBytes(UTF_8), IDLE);
        } else {
            try {
                call.send(new byte[0], IDLE);
                offer.service().serve(call);
            } finally {
                offer.places().release();
            }
        }
    }
}
