package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderValues.CLOSE;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;

/** Netty's decoder, which also knows what was asked, so that no stray byte can become the start of the next reply. */
final class ReplyDecoder extends HttpResponseDecoder {
    /** A box has checked each header of a reply already. */
    private static final HttpHeadersFactory UNCHECKED =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private final boolean fromApp;
    private boolean asked;
    private boolean headRequest;

    ReplyDecoder(Upstream upstream, Limits limits) {
        super(configFor(upstream, limits.decoding()));
        fromApp = !upstream.isBox();
    }

    /** An app may end its lines with a bare LF, or repeat its length, as other proxies allow. We frame the reply anew. */
    private static HttpDecoderConfig configFor(Upstream upstream, HttpDecoderConfig config) {
        return upstream.isBox()
                ? config.setHeadersFactory(UNCHECKED)
                : config.setStrictLineParsing(false).setAllowDuplicateContentLengths(true);
    }

    /** The one rule for reading, framing and writing a reply. If those differed, bytes would be left for the next. */
    static boolean mayHaveBody(boolean toHead, HttpResponse reply) {
        int status = reply.status().code();
        return !toHead && status >= 200 && status != 204 && status != 205 && status != 304;
    }

    void expectReply(boolean toHead) {
        asked = true;
        headRequest = toHead;
    }

    /** From here on any byte is passed up as it is, however little of a reply it makes. */
    void expectNothing() {
        asked = false;
    }

    /** While a reply's last piece is being handled: whether more was read behind it. */
    boolean hasLeftovers() {
        return actualReadableBytes() > 0;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        if (asked) {
            SmallChunks.decode(in, out, () -> super.decode(context, in, out));
        } else if (in.isReadable()) {
            out.add(in.readRetainedSlice(in.readableBytes()));
        }
    }

    /** Python's own server says HTTP/1.0 even as it sends chunks, which Netty refuses. Nothing can follow on such a connection. */
    @Override
    protected HttpMessage createMessage(String[] initialLine) {
        HttpMessage reply = super.createMessage(initialLine);
        if (reply.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
            reply.setProtocolVersion(HttpVersion.HTTP_1_1).headers().add(CONNECTION, CLOSE);
        }
        return reply;
    }

    /** An app may yet write a body that HTTP forbids here, so nothing can follow a head that announces one, or answers a HEAD. */
    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage reply) {
        boolean empty = !mayHaveBody(headRequest, (HttpResponse) reply);
        if (empty && fromApp && (headRequest || announcesBody(reply))) {
            reply.headers().add(CONNECTION, CLOSE);
        }
        return empty;
    }

    private static boolean announcesBody(HttpMessage reply) {
        return !reply.headers().get(CONTENT_LENGTH, "0").equals("0")
                || reply.headers().contains(TRANSFER_ENCODING);
    }

    @Override
    protected boolean isSwitchingToNonHttp1Protocol(HttpResponse reply) {
        return reply.status().code() == HttpResponseStatus.SWITCHING_PROTOCOLS.code();
    }
}
