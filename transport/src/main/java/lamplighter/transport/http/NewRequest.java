package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import org.jspecify.annotations.Nullable;

/** An edge's request until its handler gets it. While it waits for that, its connection counts towards its app's share. */
final class NewRequest implements LoadShedder.Arrival, Observer {
    private final Exchange exchange;
    private final Inbound inbound;
    private final Loop loop;
    private Shares.@Nullable Place place;

    NewRequest(Exchange exchange, Inbound inbound, Loop loop) {
        this.exchange = exchange;
        this.inbound = inbound;
        this.loop = loop;
    }

    @Override
    public String findApp() {
        return loop.handler().appOf(exchange);
    }

    @Override
    public boolean waitAs(String app) {
        exchange.observe(this);
        place = loop.places().take(app);
        if (place == null) {
            exchange.closeAfterwards();
        }
        return place != null;
    }

    @Override
    public boolean isOpen() {
        return exchange.isOpen();
    }

    @Override
    public void begin() {
        ended();
        try {
            loop.handler().handle(exchange);
        } catch (RuntimeException e) {
            inbound.channel().pipeline().fireExceptionCaught(e); // It must not cost the others their turns.
        }
    }

    @Override
    public void shed() {
        exchange.refuse(SERVICE_UNAVAILABLE, Answers.OVERLOADED, "The edge has too many requests for this app.");
    }

    @Override
    public void ended() {
        if (place != null) {
            place.release();
            place = null;
        }
    }
}
