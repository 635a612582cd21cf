package lamplighter.runner.sockets;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells a peer that a connection is over, though no reset was sent, or a cut lost it. It connects again from the same port, and sends
 * nothing. TCP then ends the old connection, as it does for a machine that has rebooted (RFC 9293, 3.5.1).
 */
final class Redial {
    /** Longer than the kernel would have repeated the socket's close. */
    static final Duration PATIENCE = Duration.ofMinutes(15);

    private final long endMillis;
    private final InetSocketAddress address;
    private final InetSocketAddress peer;
    private @Nullable Dial attempt;

    Redial(InetSocketAddress address, InetSocketAddress peer) {
        this(address, peer, Instant.now().plus(PATIENCE).toEpochMilli());
    }

    private Redial(InetSocketAddress address, InetSocketAddress peer, long endMillis) {
        this.endMillis = endMillis;
        this.address = address;
        this.peer = peer;
    }

    /** Empty unless it is a {@link #name()}. */
    static Optional<Redial> named(String name) {
        String[] parts = name.split(" ", -1);
        try {
            return parts.length == 5
                    ? Optional.of(new Redial(at(parts[0], parts[1]), at(parts[2], parts[3]), Long.parseLong(parts[4])))
                    : Optional.empty();
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static InetSocketAddress at(String host, String port) {
        return new InetSocketAddress(InetAddress.ofLiteral(host), Integer.parseInt(port));
    }

    String ends() {
        return address.getAddress().getHostAddress() + " " + address.getPort() + " "
                + peer.getAddress().getHostAddress() + " " + peer.getPort();
    }

    String name() {
        return ends() + " " + endMillis;
    }

    /** Does not block. False once the peer has answered, or both its own time and that one are up. */
    boolean tryAgain(Instant atLeastUntil) {
        Instant now = Instant.now();
        boolean isOver = hasAnswer() || (endMillis < now.toEpochMilli() && atLeastUntil.isBefore(now));
        hangUp();
        if (isOver) {
            return false;
        }
        attempt = new Dial(address, peer);
        // A peer on this machine answers at once, and the port may be one that the next app needs.
        if (hasAnswer()) {
            hangUp();
            return false;
        }
        return true;
    }

    private boolean hasAnswer() {
        return attempt != null && attempt.hasAnswer();
    }

    void hangUp() {
        if (attempt != null) {
            attempt.hangUp();
            attempt = null;
        }
    }
}
