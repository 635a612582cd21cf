package lamplighter.transport.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.node.HostPort;

/** Dials a name's addresses in order, each once the last has failed or has had a head start. The first to succeed is kept. */
final class AddressRace {
    private static final Duration HEAD_START = Duration.ofMillis(250);

    private final EventLoop loop;
    private final Iterator<InetSocketAddress> addresses;
    private final Function<InetSocketAddress, Future<Channel>> dialer;
    private final Promise<Channel> result;
    private int underWay;

    private AddressRace(
            EventLoop loop,
            Iterator<InetSocketAddress> addresses,
            Function<InetSocketAddress, Future<Channel>> dialer,
            Promise<Channel> result) {
        this.loop = loop;
        this.addresses = addresses;
        this.dialer = dialer;
        this.result = result;
    }

    /** @param dialer cancelling what it returns must close the socket */
    static Future<Channel> start(EventLoop loop, String address, Function<InetSocketAddress, Future<Channel>> dialer) {
        HostPort target;
        try {
            target = HostPort.parse(address);
        } catch (IllegalArgumentException e) {
            return loop.newFailedFuture(e);
        }
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target.host());
        if (literal != null) {
            return dialer.apply(new InetSocketAddress(literal, target.port()));
        }
        Promise<Channel> result = loop.newPromise();
        Thread.startVirtualThread(() -> {
            try {
                var all = Stream.of(InetAddress.getAllByName(target.host()))
                        .map(host -> new InetSocketAddress(host, target.port()));
                loop.execute(new AddressRace(loop, all.iterator(), dialer, result)::dialNext);
            } catch (UnknownHostException e) {
                result.tryFailure(new IllegalArgumentException("cannot find the host in " + target, e));
            }
        });
        return result;
    }

    private void dialNext() {
        if (result.isDone() || !addresses.hasNext()) {
            return;
        }
        underWay++;
        Future<Channel> dial = dialer.apply(addresses.next());
        Future<?> headStart = loop.schedule(this::dialNext, HEAD_START.toMillis(), MILLISECONDS);
        result.addListener(_ -> dial.cancel(false));
        dial.addListener(_ -> {
            underWay--;
            headStart.cancel(false);
            if (dial.isSuccess()) {
                if (!result.trySuccess(dial.getNow())) {
                    Sockets.closeNow(dial.getNow());
                }
            } else if (underWay == 0 && !addresses.hasNext()) {
                result.tryFailure(dial.cause());
            } else {
                dialNext();
            }
        });
    }
}
