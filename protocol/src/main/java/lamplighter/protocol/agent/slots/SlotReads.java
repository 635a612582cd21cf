package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.roster.InitialBindings;
import lamplighter.protocol.state.roster.InitialTags;
import lamplighter.protocol.state.roster.RosterFollower;
import org.jspecify.annotations.Nullable;

/**
 * Rule 3 for bindings: one that went backwards halts the fleet, and one that is gone or corrupt darkens its slot, unless
 * its owner writes it back.
 */
final class SlotReads {
    /** An owner dates its release by its last read of the roster. */
    private static final Duration DATING_ERROR = Duration.ofSeconds(5);

    /**
     * @param version the one whose body could not be decoded; null if the object was missing
     * @param isProved false while it may be that only replies were garbled
     */
    private record Loss(StoreTime at, @Nullable ETag version, StoreTime stamp, boolean isProved) {
        /** Whether that version may be an old copy that was put in the place of the lost one. */
        boolean castsDoubtOn(GetResult.Found found) {
            return !found.tag().equals(version)
                    && (isProved || stamp.since(found.modified()).compareTo(StoreTime.WOBBLE) > 0);
        }
    }

    /**
     * What was known of a binding when a call began. Only that can belie its answer, which a later write may have overtaken.
     *
     * @param reached a sequence that other nodes have seen
     */
    record Known(@Nullable SeenBinding seen, long reached) {
        static final Known NOTHING = new Known(null, 0);

        private @Nullable String beliedBy(Binding later) {
            return later.ownersSequence() < reached
                    ? "from write %d, which another box or an edge had seen, to %d"
                            .formatted(reached, later.ownersSequence())
                    : seen == null ? null : seen.beliedBy(SeenBinding.of(later));
        }
    }

    private final Context context;
    private final RosterFollower follower;
    private final Map<Integer, SeenBinding> seen;
    private final PeerSequences peers;
    private final Map<Integer, Long> sequences = new HashMap<>();
    private final Map<Integer, Loss> losses = new HashMap<>();
    private final Map<String, CompletableFuture<Map<Integer, String>>> initialTags = new HashMap<>();
    private boolean foundRollback;

    /** @param seen the newest version of each binding that this box has seen since the last recovery */
    SlotReads(Context context, RosterFollower follower, Map<Integer, SeenBinding> seen, PeerSequences peers) {
        this.context = context;
        this.follower = follower;
        this.seen = seen;
        this.peers = peers;
    }

    static @Nullable Binding decode(int slot, GetResult.@Nullable Found found) {
        return found == null ? null : Binding.decode(slot, found.body()).orElse(null);
    }

    static String lossOf(int slot, GetResult.@Nullable Found found) {
        return Binding.key(slot) + (found == null ? " is missing" : " is corrupt");
    }

    /** One read stands for all of this box's first claims. */
    CompletableFuture<Map<Integer, String>> initialTags(InitialBindings blanks, Context paced) {
        return initialTags.computeIfAbsent(blanks.write(), write -> {
            context.after(Deadlines.REBOUND, () -> initialTags.remove(write));
            return InitialTags.read(paced, write);
        });
    }

    boolean isLost(int slot) {
        return losses.containsKey(slot);
    }

    boolean hasFoundRollback() {
        return foundRollback;
    }

    PeerSequences peers() {
        return peers;
    }

    /** The answer to a disowned write may come after that to a later one. */
    void wrote(Binding binding) {
        sequences.merge(binding.slot(), binding.ownersSequence(), Math::max);
        seen.merge(
                binding.slot(), SeenBinding.of(binding), (was, next) -> was.sequence() > next.sequence() ? was : next);
    }

    /** How far this box has seen the binding come. */
    long sequenceSeen(int slot) {
        return sequences.getOrDefault(slot, 0L);
    }

    /** To be taken before a call, for {@link #check}. */
    Known known(int slot) {
        return new Known(seen.get(slot), peers.reached(slot));
    }

    /** The binding, or null if it cannot be trusted. */
    @Nullable
    Binding check(int slot, GetResult.@Nullable Found found, Known before) {
        Binding binding = decode(slot, found);

        Loss loss = losses.get(slot);
        if (binding == null) {
            noteLoss(slot, found, loss);
            return null;
        }
        String how = before.beliedBy(binding);
        if (how != null) {
            wentBack(slot, how);
            return null;
        } else if (loss != null
                && loss.castsDoubtOn(requireNonNull(found))
                && loss.at().since(binding.since()).compareTo(DATING_ERROR) > 0) {
            return null; // It may be an old copy. An owner that writes its own back then releases it.
        }
        losses.remove(slot);
        wrote(binding);
        return binding;
    }

    /**
     * Compares each binding that this box last saw as its own or as released, one at a time. It may be alone in knowing of the last writes,
     * and the slot need never come back to it.
     */
    void checkFormer(String box, Context unhurried) {
        var former = new TreeMap<>(seen);
        former.values()
                .removeIf(known -> known.owner() != null && !known.owner().box().equals(box));
        checkFormer(former, unhurried);
    }

    private void checkFormer(NavigableMap<Integer, SeenBinding> left, Context unhurried) {
        Map.Entry<Integer, SeenBinding> next = left.pollFirstEntry();
        if (next == null) {
            return;
        }
        int slot = next.getKey();
        if (!next.getValue().equals(seen.get(slot))) { // A claim has compared it.
            context.scheduler().execute(() -> checkFormer(left, unhurried));
            return;
        }
        Futures.then(context.scheduler(), hasPassed(slot, next.getValue().generation(), unhurried), isClaimed -> {
            if (isClaimed) {
                seen.remove(slot, next.getValue());
            }
            checkFormer(left, unhurried);
        });
    }

    /**
     * Whether the slot has been claimed since that generation. Unless this box has seen such a claim, it reads the binding, and compares it
     * with what it last saw. It never completes if the binding went back.
     */
    CompletableFuture<Boolean> hasPassed(int slot, long generation, Context unhurried) {
        SeenBinding before = seen.get(slot);
        if (before == null || before.generation() > generation) {
            return CompletableFuture.completedFuture(true);
        }
        var isClaimed = new CompletableFuture<Boolean>();
        RetriedReads.object(unhurried, Binding.key(slot), found -> {
            Binding binding = decode(slot, found);
            String how = binding == null ? null : before.beliedBy(SeenBinding.of(binding));
            if (how != null) {
                wentBack(slot, how);
            } else {
                isClaimed.complete(binding != null && binding.generation() > generation);
            }
        });
        return isClaimed;
    }

    /** A body that fails its checksum is a failed read, until its tag matches it or the same version has gone on failing. */
    private void noteLoss(int slot, GetResult.@Nullable Found found, @Nullable Loss earlier) {
        if (earlier == null) {
            context.report(
                    Event.SLOT_DAMAGED,
                    lossOf(slot, found) + ", so its hostnames are not served; run 'lamplighter recover'");
            follower.poll();
        }
        StoreTime now = follower.storeNow();
        boolean isProved = found == null
                || VerifiedRead.isAsStored(found)
                || (earlier != null
                        && (earlier.isProved()
                                || (found.tag().equals(earlier.version())
                                        && now.since(earlier.at()).compareTo(DATING_ERROR) > 0)));
        losses.put(
                slot,
                new Loss(
                        earlier == null ? now : earlier.at(),
                        found == null ? null : found.tag(),
                        found == null ? now : found.modified(),
                        isProved));
    }

    /** Halts the fleet, once the caller has finished its step. */
    void wentBack(int slot, String how) {
        foundRollback = true;
        context.scheduler().execute(() -> follower.distrust(Binding.key(slot) + " went back " + how));
    }
}
