package lamplighter.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Who may use the admin port: writes always need the token, and off loopback so does all but a health check. */
final class Access {
    enum Verdict {
        ALLOWED,
        WRONG_TOKEN,
        /** A token is needed, and the node was started without one. */
        SWITCHED_OFF
    }

    private final boolean loopback;
    private final byte @Nullable [] token;

    Access(boolean loopback, @Nullable String token) {
        if (token != null && !token.matches("[!-~]+")) {
            throw new IllegalArgumentException("the admin token must be printable ASCII with no spaces, and not empty");
        }
        this.loopback = loopback;
        this.token = token == null ? null : token.getBytes(UTF_8);
    }

    Verdict judge(boolean read, String path, @Nullable String authorization) {
        if (read && (loopback || path.equals("/healthz") || path.equals("/readyz"))) {
            return Verdict.ALLOWED;
        }
        if (token == null) {
            return Verdict.SWITCHED_OFF;
        }
        return authorization != null && MessageDigest.isEqual(presented(authorization, read), token)
                ? Verdict.ALLOWED
                : Verdict.WRONG_TOKEN;
    }

    /** A browser gives the token as a password. It sends that again unasked, so it is good only for reads. */
    private static byte[] presented(String authorization, boolean read) {
        String[] parts = authorization.split(" +", 2);
        if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
            return parts[1].getBytes(UTF_8);
        }
        if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic") && read) {
            try {
                String pair = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
                return pair.substring(pair.indexOf(':') + 1).getBytes(UTF_8);
            } catch (IllegalArgumentException _) {
                return new byte[0];
            }
        }
        return new byte[0];
    }
}
