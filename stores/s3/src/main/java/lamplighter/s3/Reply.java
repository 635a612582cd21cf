package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.Failure.Kind;
import lamplighter.protocol.kernel.time.StoreTime;

/** A whole reply from the store. S3's codes and Azure's do not clash, so it knows both. Asking for a part that it lacks throws {@link Malformed}. */
record Reply(int status, HttpHeaders headers, byte[] body) {
    private static final int MAX_MESSAGE = 300;

    /** An MD5, or its like under encryption, and a count of parts. */
    private static final Pattern S3_TAG = Pattern.compile("\\p{XDigit}{32}(-\\d+)?");

    /** A time in nanoseconds, and the SHA-256 of the server's name. */
    private static final Pattern MINIO_IDS = Pattern.compile("[0-9A-F]{16} [0-9a-f]{64}");

    private static final ETag TAG_OF_NOTHING = new ETag("d41d8cd98f00b204e9800998ecf8427e");

    /** The server does not answer as a store does. */
    static final class Malformed extends RuntimeException {
        Malformed(String message) {
            super(message);
        }

        Failure failure() {
            return new Failure(Kind.REJECTED, "the reply is not a store's:  " + getMessage());
        }
    }

    /** Stores differ over quotes, and a proxy that compresses marks the tag as weak. */
    static ETag parseTag(String text) {
        String tag = text.startsWith("W/") ? text.substring(2) : text;
        boolean quoted = tag.length() >= 2 && tag.startsWith("\"") && tag.endsWith("\"");
        return new ETag(quoted ? tag.substring(1, tag.length() - 1) : tag);
    }

    ETag tag() {
        return parseTag(header(HttpHeaderNames.ETAG));
    }

    StoreTime now() {
        return time(HttpHeaderNames.DATE);
    }

    StoreTime modified() {
        return time(HttpHeaderNames.LAST_MODIFIED);
    }

    String text() {
        return new String(body, UTF_8);
    }

    /** The store's name for the error, or empty. */
    String code() {
        return errorField("Code");
    }

    /** Empty if the body is not a store's, like the page of a proxy. */
    private String errorField(String name) {
        return Objects.requireNonNullElse(Xml.text(text(), name), "");
    }

    /**
     * Whether it is a file that a front shows while the store is away. That has all the headers of an object, so it would pass for
     * a corrupt one, or for a write that has landed. The front may also test a write's condition on that file, and refuse a write
     * that the store has applied. We store no HTML, though some stores give that type to a put's empty reply.
     */
    boolean isPage() {
        if (status == 412) {
            return isHtml() && !hasRequestId() && code().isEmpty();
        }
        return status == 200
                && headers.contains(HttpHeaderNames.ETAG)
                && (!mayBeFromAStore() || (isHtml() && (body.length > 0 || tag().equals(TAG_OF_NOTHING))));
    }

    /** Whether it is a page that may also be a corrupt object of ours. */
    boolean isPageFromABucket() {
        return status == 200 && isPage() && mayBeFromAStore();
    }

    private boolean mayBeFromAStore() {
        return hasRequestId() || S3_TAG.matcher(tag().value()).matches();
    }

    /** A proxy may replace the name, but it passes on MinIO's ids, whose form is not S3's. AIStor has the same, and another name. */
    boolean isFromMinio() {
        String server = headers.get(HttpHeaderNames.SERVER, "");
        String ids = headers.get("x-amz-request-id") + " " + headers.get("x-amz-id-2");
        return server.equals("MinIO") || (MINIO_IDS.matcher(ids).matches() && !server.contains("AIStor"));
    }

    /** Whether it could be MinIO's behind a proxy that strips the ids. A store that never sent them is known only by its name. */
    boolean hidesItsStore() {
        String server = headers.get(HttpHeaderNames.SERVER, "");
        return !headers.contains("x-amz-id-2")
                && !headers.contains("x-ms-request-id")
                && !server.startsWith("SeaweedFS")
                && !server.equals("Lamplighter");
    }

    private boolean hasRequestId() {
        return headers.contains("x-amz-request-id") || headers.contains("x-ms-request-id");
    }

    private boolean isHtml() {
        return AsciiString.containsIgnoreCase(headers.get(HttpHeaderNames.CONTENT_TYPE, ""), "text/html");
    }

    /** Whether the store did what was asked, or said why it must not. */
    boolean isVerdict() {
        return ((status / 100 == 2 || isRefusal()) && !isPage()) || status == 304 || saysNoSuchKey();
    }

    /** Whether a write's condition did not hold. Azure also answers 412 when somebody has leased the blob. */
    boolean isRefusal() {
        return (status == 412 && !code().startsWith("Lease")) || (status == 409 && code().equals("BlobAlreadyExists"));
    }

    boolean mayBlameCredentials() {
        return (status == 400 && !saysWrongChecksum()) || status == 401 || status == 403;
    }

    /** Whether another of the store's servers would probably have done better. One throttle is the whole bucket's. */
    boolean isServerFault() {
        return status >= 500 && failure().kind() == Kind.UNAVAILABLE;
    }

    /** Only the store's own word counts: a bare 404 from a misrouted proxy must not look like a lost object. */
    boolean saysNoSuchKey() {
        return status == 404 && Set.of("NoSuchKey", "BlobNotFound").contains(code());
    }

    boolean saysWrongChecksum() {
        return status == 400
                && Set.of("BadDigest", "InvalidDigest", "Md5Mismatch").contains(code());
    }

    /** It says nothing of any object: MinIO answers so while its drive is away, and then has everything again. */
    boolean saysNoSuchBucket() {
        return status == 404 && Set.of("NoSuchBucket", "ContainerNotFound").contains(code());
    }

    Failure failure() {
        if (isPage()) {
            return new Failure(
                    Kind.REJECTED,
                    "the reply is a web page, and not a store's (check the store and its balancer, and --endpoint)",
                    true);
        }
        String code = code();
        // Azure adds lines with the id and the time of the request.
        String message = errorField("Message").lines().findFirst().orElse("");
        String reason = (status + " " + code).strip()
                + (message.isEmpty() ? "" : ": " + message.substring(0, Math.min(message.length(), MAX_MESSAGE)));
        if (status == 429
                || (status == 503 && (code.startsWith("SlowDown") || code.equals("ServerBusy")))
                || (status == 500 && code.equals("OperationTimedOut"))) {
            return new Failure(Kind.THROTTLED, reason);
        }
        if ((status >= 500 && status != 501) || status == 408 || status == 409 || code.equals("RequestTimeout")) {
            return new Failure(Kind.UNAVAILABLE, reason);
        }
        // S3 redirects with 307 while DNS catches up with a new bucket, and an expired token is renewed.
        boolean mayPass = saysNoSuchBucket()
                || status == 307
                || code.equals("ExpiredToken")
                || code.equals("InvalidAuthenticationInfo");
        return new Failure(Kind.REJECTED, reason + advice(code), mayPass);
    }

    private String advice(String code) {
        String region = headers.get("x-amz-bucket-region", errorField("Region"));
        if (!region.isEmpty() && status != 403 && status != 404) {
            return " (the bucket is in " + region + "; set AWS_REGION)";
        }
        return switch (code) {
            case "InvalidAccessKeyId", "SignatureDoesNotMatch" ->
                " (check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY)";
            case "AuthenticationFailed", "AuthorizationFailure" ->
                " (check AZURE_STORAGE_ACCOUNT and AZURE_STORAGE_KEY, the account's firewall, and this machine's clock)";
            case "ResourceNotFound", "InvalidUri" -> " (check AZURE_STORAGE_ACCOUNT and --endpoint)";
            case "AuthorizationPermissionMismatch" -> " (give this identity the role Storage Blob Data Contributor)";
            case "NoSuchBucket", "ContainerNotFound" -> Failure.IF_NO_BUCKET;
            case "AccessDenied" -> " (check the policy of these credentials)";
            case "RequestTimeTooSkewed" -> " (this machine's clock is more than 15 minutes from the store's)";
            case "" -> " (not a store's error; check --endpoint)";
            default -> "";
        };
    }

    private StoreTime time(CharSequence name) {
        return parseTime(header(name), "its " + name + " header");
    }

    static StoreTime parseTime(String text, String what) {
        var date = DateFormatter.parseHttpDate(text);
        if (date == null) {
            throw new Malformed(what + " is not a date");
        }
        return new StoreTime(date.toInstant().toEpochMilli());
    }

    private String header(CharSequence name) {
        String value = headers.get(name);
        if (value == null) {
            throw new Malformed("it has no " + name + " header");
        }
        return value;
    }
}
