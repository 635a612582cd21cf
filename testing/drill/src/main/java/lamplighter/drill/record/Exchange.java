package lamplighter.drill.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;

/**
 * One request through an edge, and what came of it: a line of {@code requests.tsv.gz}.
 *
 * @param sent when it was due to be sent, so that any delay of the drill's own counts as waiting
 */
public record Exchange(long sent, long done, Kind kind, String edge, String hostname, Answer answer) {

    /** Why a request was sent. A {@code WRITE} or a {@code SAVE} is {@code POST /}, and the other brief ones are {@code GET /}. */
    public enum Kind {
        /** The scenario's traffic. */
        READ,
        WRITE,
        /** A hostname drawn evenly, to estimate how many are dark. */
        SURVEY,
        /** A hostname that a fault may have darkened. */
        PROBE,
        /** The write that follows a probe's first answer. */
        SAVE,
        /** A request that the app answers only after some seconds. */
        POLL,
        /** A reply that comes in parts. It succeeds if they all do. */
        STREAM,
        /** A WebSocket from its opening to its end. Its status is the code of the close frame, if one came. */
        WEBSOCKET,
        /** One message on a WebSocket, and its echo. */
        MESSAGE;

        public boolean isPost() {
            return this == WRITE || this == SAVE;
        }

        /** Whether it is, or is part of, a request that stays open by design, and so says nothing of dark time. */
        public boolean isLong() {
            return this == POLL || this == STREAM || this == WEBSOCKET || this == MESSAGE;
        }
    }

    /**
     * What came back. Only a 200 has an app, box, generation and count.
     *
     * @param status the HTTP status, or one of the constants here
     * @param refusal the {@code Lamplighter-Refused} header, or empty
     * @param startMs how long this run of the app took to start, by its own account; 0 if it does not say
     */
    public record Answer(
            int status, String refusal, String app, String box, long generation, long count, long startMs) {
        /** The edge took no connection. */
        public static final int NOT_SENT = -1;

        /** The connection broke, or the request's time ran out. */
        public static final int NO_REPLY = 0;

        /** The drill had no room to send it. */
        public static final int DROPPED = -2;

        /** It may have been sent, but the drill could not wait for the reply. */
        public static final int ABANDONED = -3;

        /** A stream ended early, or a WebSocket without a close frame. */
        public static final int CUT = -4;

        public static Answer failed(int status, String refusal) {
            return new Answer(status, refusal, "", "", -1, -1, 0);
        }

        /** The body of a 200. */
        public static Answer of(JsonNode body) {
            return new Answer(
                    200,
                    "",
                    body.path("app").asText(),
                    body.path("box").asText(),
                    body.path("generation").asLong(-1),
                    body.path("count").asLong(-1),
                    body.path("start_ms").asLong());
        }

        public boolean ok() {
            return status == 200;
        }

        /** Whether the drill itself failed, so that this says nothing of the fleet. */
        public boolean lostByDrill() {
            return status == DROPPED || status == ABANDONED;
        }

        public String outcome() {
            return switch (status) {
                case NOT_SENT -> "no_connection";
                case NO_REPLY -> "no_reply";
                case CUT -> "cut";
                default -> (status + " " + refusal).strip();
            };
        }
    }

    public boolean ok() {
        return answer.ok();
    }

    public long took() {
        return done - sent;
    }

    String toLine() {
        return sent + "\t" + done + "\t" + kind.name().toLowerCase(Locale.ROOT) + "\t" + edge + "\t" + hostname + "\t"
                + answer.status + "\t" + cell(answer.refusal) + "\t" + cell(answer.app) + "\t" + cell(answer.box) + "\t"
                + answer.generation + "\t" + answer.count + "\t" + answer.startMs;
    }

    static Exchange fromLine(String line) {
        String[] cells = line.split("\t", -1);
        return new Exchange(
                Long.parseLong(cells[0]),
                Long.parseLong(cells[1]),
                Kind.valueOf(cells[2].toUpperCase(Locale.ROOT)),
                cells[3],
                cells[4],
                new Answer(
                        Integer.parseInt(cells[5]),
                        cells[6],
                        cells[7],
                        cells[8],
                        Long.parseLong(cells[9]),
                        Long.parseLong(cells[10]),
                        Long.parseLong(cells[11])));
    }

    private static String cell(String text) {
        return text.replace('\t', ' ').replace('\n', ' ').replace('\r', ' ');
    }
}
