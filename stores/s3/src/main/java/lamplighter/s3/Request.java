package lamplighter.s3;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.HashMap;
import java.util.Map;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * One call before it is signed.
 *
 * @param key the whole key, or empty for a call on the bucket itself
 */
record Request(SdkHttpMethod method, String key, Map<String, String> query, Map<String, String> headers, byte[] body) {

    /** It needs a person, and the message says what to do. */
    static final class Unsendable extends RuntimeException {
        Unsendable(String message) {
            super(message);
        }
    }

    Request(SdkHttpMethod method, String key, Map<String, String> query, Map<String, String> headers) {
        this(method, key, query, headers, new byte[0]);
    }

    String path(Address address) {
        String path = address.bucketPath() + (key.isEmpty() ? "" : "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
        return path.isEmpty() ? "/" : path;
    }

    /** Object Lock refuses a put with no checksum, and MD5 is the one that every store knows. */
    Map<String, String> allHeaders() {
        if (method != SdkHttpMethod.PUT) {
            return headers;
        }
        var all = new HashMap<>(headers);
        all.putIfAbsent("Content-MD5", Md5Utils.md5AsBase64(body));
        return all;
    }

    /** What a signature is added to. */
    SdkHttpRequest.Builder head(Address address) {
        SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder()
                .method(method)
                .protocol(address.scheme())
                .host(address.host())
                .port(address.port())
                .encodedPath(path(address));
        query.forEach(unsigned::putRawQueryParameter);
        allHeaders().forEach(unsigned::putHeader);
        return unsigned;
    }

    FullHttpRequest toHttp(SdkHttpRequest signed) {
        FullHttpRequest http = toHttp(signed.encodedPath()
                + signed.encodedQueryParameters().map(text -> "?" + text).orElse(""));
        signed.forEachHeader(http.headers()::add);
        return http;
    }

    /** With no header but its length. */
    FullHttpRequest toHttp(String target) {
        var http = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.valueOf(method.name()), target, Unpooled.wrappedBuffer(body));
        if (method == SdkHttpMethod.PUT) {
            http.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        }
        return http;
    }
}
