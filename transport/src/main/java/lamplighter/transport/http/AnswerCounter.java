package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.Counter;

/**
 * Counts the answers that a relay gives in an app's stead, whether its handler's or its own.
 *
 * @param refusals by reason: no app saw the request
 * @param failures by status: an app may have seen it
 */
public record AnswerCounter(Counter refusals, Counter failures) {
    /** Counters that no registry shows. */
    static final AnswerCounter UNSEEN = new AnswerCounter(
            Counter.builder()
                    .name("refusals")
                    .labelNames("reason")
                    .withoutExemplars()
                    .build(),
            Counter.builder()
                    .name("failures")
                    .labelNames("status")
                    .withoutExemplars()
                    .build());

    void refused(String reason) {
        refusals.labelValues(reason).inc();
    }

    void failed(HttpResponseStatus status) {
        failures.labelValues(Integer.toString(status.code())).inc();
    }
}
