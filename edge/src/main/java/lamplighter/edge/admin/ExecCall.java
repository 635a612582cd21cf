package lamplighter.edge.admin;

import static java.lang.System.Logger.Level.INFO;

import io.netty.channel.Channel;
import java.util.function.BiConsumer;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Exchange;
import lamplighter.node.admin.Scope;
import lamplighter.protocol.state.app.AppId;
import org.jspecify.annotations.Nullable;

/** {@code apps exec}, as a WebSocket. Once the call is found in order, its connection goes to the relay that carries visitors' requests. */
public final class ExecCall {
    private static final System.Logger LOG = System.getLogger(ExecCall.class.getName());

    /** @param head what the box is to be sent. It has nothing of the caller's token. */
    public record Call(String app, @Nullable AppId id, String head) {}

    private ExecCall() {}

    public static void addTo(AdminServer server, BiConsumer<Channel, Call> relay) {
        server.route("GET", "/v1/apps/*/exec", Scope.EXEC, exchange -> {
            if (exchange.isRead()) {
                exchange.header("upgrade", "websocket").error(426, "this call is a WebSocket");
                return;
            }
            Arguments.parse(exchange, given -> parse(given, exchange))
                    .ifPresent(call -> exchange.handOver(connection -> {
                        LOG.log(
                                INFO,
                                "exec in app %s is asked for from %s"
                                        .formatted(call.app(), connection.remoteAddress()));
                        relay.accept(connection, call);
                    }));
        });
    }

    private static Call parse(Arguments given, Exchange exchange) {
        given.forChange(false);
        String id = given.query("app_id");
        String key = String.join(",", exchange.requestHeader("sec-websocket-key"));
        if (!key.matches("[A-Za-z0-9+/]{22}==")) {
            throw new IllegalArgumentException("the WebSocket's key is missing or malformed");
        }
        String head = String.join(
                "\r\n",
                "POST /exec HTTP/1.1",
                "Host: exec",
                "Connection: upgrade, close",
                "Upgrade: websocket",
                "Sec-WebSocket-Version: 13",
                "Sec-WebSocket-Key: " + key,
                "\r\n");
        return new Call(given.app(), id == null ? null : new AppId(id), head);
    }
}
