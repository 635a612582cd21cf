package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.routing.EdgeDisk;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/** An edge's {@code --data}. A write takes time, and is lost if the process ends first. */
public final class VirtualDisk {
    private static final Duration WRITE = Duration.ofMillis(10);

    private @Nullable String witness;
    private byte @Nullable [] ledger;
    private EdgeDisk.@Nullable Kept routes;
    private EdgeDisk.@Nullable Replies replies;
    private @Nullable DamageReport found;

    /** As after a reboot or a restore: nothing shows that the ledger is the latest. */
    void loseMark() {
        witness = null;
        ledger = null;
    }

    void restore(VirtualDisk copy) {
        routes = copy.routes;
        replies = copy.replies;
        found = copy.found;
        loseMark();
    }

    EdgeDisk mount(Context process) {
        String name = witness == null ? process.uniqueId() : witness;
        return new EdgeDisk() {
            @Override
            public String name() {
                return name;
            }

            @Override
            public void open(Consumer<Optional<byte[]>> opened) {
                opened.accept(Optional.ofNullable(ledger));
            }

            @Override
            public void keep(Kept kept) {
                process.after(WRITE, () -> {
                    routes = kept;
                    found = null;
                });
            }

            @Override
            public void discard(@Nullable DamageReport proof) {
                process.after(WRITE, () -> {
                    routes = null;
                    found = proof == null ? found : proof;
                });
            }

            @Override
            public Optional<DamageReport> lastFound() {
                return Optional.ofNullable(found);
            }

            @Override
            public void keepReplies(Replies kept) {
                process.after(WRITE, () -> replies = kept);
            }

            @Override
            public Optional<Replies> replies() {
                return Optional.ofNullable(replies);
            }

            @Override
            public void recall(Consumer<Kept> recalled) {
                process.after(WRITE, () -> Optional.ofNullable(routes).ifPresent(recalled));
            }

            @Override
            public Optional<RosterHead.Position> lastSeen() {
                return Optional.ofNullable(routes).map(kept -> kept.head().position());
            }

            @Override
            public void save(byte[] contents, Runnable saved) {
                process.after(process.jitter(WRITE), () -> {
                    witness = name;
                    ledger = contents;
                    process.scheduler().execute(saved);
                });
            }
        };
    }
}
