package lamplighter.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.Context;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** A warden's note of the terms that witnesses have withdrawn from. A beat that names one has only its short lease. */
public final class Withdrawals {
    /** A live box notices a lost witness within this long, and beats at once to name another. */
    static final Duration NOTICED_WITHIN = Duration.ofMillis(1200);
    /** The bucket must have worked for this long after that, before the box is sealed. */
    public static final Duration GRACE = Duration.ofSeconds(1);

    private static final Duration KEPT = Timings.LONGEST_LEASE;

    /** @param lease the short lease that applies */
    public record Notice(LocalTick at, Duration lease) {

        /** By when a live box had noticed that its witness was lost. */
        public LocalTick noticedBy() {
            return at.minus(lease).plus(NOTICED_WITHIN);
        }
    }

    private record Entry(String edge, ToBox.Withdrawal withdrawal, LocalTick at) {
        boolean ends(Beat beat) {
            Beat.Witnessed witness = beat.witness();
            return witness != null
                    && witness.edge().equals(edge)
                    && witness.term() == withdrawal.term()
                    && beat.incarnation().equals(withdrawal.incarnation());
        }
    }

    private final Context context;
    private final Map<String, Entry> latest = new HashMap<>();

    public Withdrawals(Context context) {
        this.context = context;
    }

    public void add(String edge, ToBox.Withdrawal withdrawal) {
        Entry known = latest.get(withdrawal.box());
        if (known == null
                || !known.withdrawal().incarnation().equals(withdrawal.incarnation())
                || known.withdrawal().term() < withdrawal.term()) {
            var entry = new Entry(edge, withdrawal, context.now());
            latest.put(withdrawal.box(), entry);
            context.after(KEPT, () -> latest.remove(withdrawal.box(), entry));
        }
    }

    /** @param beat the box's current beat; if it has not been read, the notice only says that it is worth reading */
    public @Nullable Notice against(String box, @Nullable Beat beat) {
        Entry entry = latest.get(box);
        if (entry == null || (beat != null && !entry.ends(beat))) {
            return null;
        }
        return new Notice(
                entry.at(),
                beat == null
                        ? Witness.SHORT_LEASE
                        : Duration.ofMillis(requireNonNull(beat.witness()).leaseMillis()));
    }
}
