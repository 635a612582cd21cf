package lamplighter.protocol.membership;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.Scope;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * The soundings of an agent that has no beat, because another incarnation holds its name. If that one is dead, this agent may be
 * the only one left to be a warden. On duty it rewrites an object that nobody reads.
 */
public final class Probe implements BucketContact {
    private static final String KEY = RosterHead.SNAPSHOTS + "probe";
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final Context context;
    private final OutageGrace grace = new OutageGrace();
    private Scope duty;

    public Probe(Context context) {
        this.context = context;
        duty = new Scope(context);
    }

    @Override
    public OutageGrace grace() {
        return grace;
    }

    @Override
    public void onDuty(boolean on) {
        duty.close();
        if (on) {
            duty = new Scope(context);
            write(null);
        }
    }

    @Override
    public boolean isReady() {
        return true;
    }

    private void write(@Nullable ETag tag) {
        LocalTick began = context.now();
        ConditionalWrite.start(duty.context(), new Write(KEY, tag, Json.encode(context.uniqueId())), outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed landed -> {
                    grace.beatLanded(
                            began, context.now(), context.bucketHealth().throttledLately(context.now()));
                    duty.context().at(began.plus(PERIOD), () -> write(landed.tag()));
                }
                case ConditionalWrite.Lost lost ->
                    write(lost.current() == null ? null : lost.current().tag());
            }
        });
    }
}
