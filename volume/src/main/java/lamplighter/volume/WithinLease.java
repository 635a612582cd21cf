package lamplighter.volume;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.RequestPermits;

/** Sends a request only while the lease is running. A lapsed lease may resume, so the request waits for that. */
record WithinLease(Context context, BooleanSupplier leaseRunning) implements RequestPermits {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

    @Override
    public void await(Runnable send) {
        if (!leaseRunning.getAsBoolean()) {
            context.after(LOOK_AGAIN, () -> await(send));
            return;
        }
        // The lease may run out during the wait for a permit.
        context.permits().await(() -> {
            if (leaseRunning.getAsBoolean()) {
                send.run();
            } else {
                await(send);
            }
        });
    }

    @Override
    public void uploading(int bytes) {
        context.permits().uploading(bytes);
    }
}
