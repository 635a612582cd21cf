package lamplighter.protocol.state.beat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Arrays;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DeathChain;

/**
 * What an app's last route said, from which an heir can make one of its own and wake the app unasked; and how long it has run.
 *
 * @param offset as in the app's row of the catalog; 0 if it adds nothing to the slot's generation, and so never will
 * @param age how many seconds its run has been ready
 * @param proof the route's
 * @param version the newest of which that run is a run. The age says nothing of any other.
 * @param endedAt its {@linkplain DeathChain#tellingAge age} when a box last died with it, or 0 if that is not known
 * @param proven a version that is known from earlier boxes to do no harm while it waits for a claim, or 0
 * @param handedOverAt the greatest age at which a box has handed it over since that death, or 0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"catalog", "offset", "age", "proof", "version", "endedAt", "proven", "handedOverAt"})
public record Routed(
        long catalog,
        long offset,
        int age,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int proof,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long version,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int endedAt,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long proven,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int handedOverAt) {
    /** @param binding of the tenure that the route is for */
    public static Routed by(
            Route route, Binding binding, int age, long version, int endedAt, long proven, int handedOverAt) {
        return new Routed(
                route.catalog(),
                route.generation() > binding.generation() ? route.generation() - binding.claims() : 0,
                age,
                route.proof(),
                version,
                endedAt,
                proven,
                handedOverAt);
    }

    /** Most runs have no history from earlier boxes, and every beat lists them. */
    @JsonValue
    long[] encoded() {
        long[] all = {catalog, offset, age, proof, version, endedAt, proven, handedOverAt};
        return proven == 0 && handedOverAt == 0 ? Arrays.copyOf(all, all.length - 2) : all;
    }

    /** Whether that version is known to run for so long without harm to its box. */
    public boolean hasOutlived(long ofVersion, Duration span) {
        return version == ofVersion && (age >= Spans.seconds(span) || (proven != 0 && proven == version));
    }

    public DeathChain.Ages ages() {
        return new DeathChain.Ages(age, endedAt, handedOverAt);
    }

    Routed olderBy(int seconds) {
        return new Routed(catalog, offset, age + seconds, proof, version, endedAt, proven, handedOverAt);
    }

    /** What an edge with that catalog would send to a later owner. The binding's ceiling has covered any raise since. */
    public Route toward(AppRef app, Binding binding) {
        return new Route(
                "",
                app,
                binding.slot(),
                binding.generation(),
                Math.max(binding.generation(), offset + binding.claims()),
                catalog,
                proof);
    }
}
