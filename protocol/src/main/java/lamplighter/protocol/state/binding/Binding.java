package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The object of one slot: who owns its apps, at which generation, and their committed state. Because they share one
 * conditional write, the claim that raises the generation also shuts out the old owner's commits (rule 11).
 *
 * @param claims how often it has been claimed, or {@linkplain Orphan may have been}. Unlike the generation this never jumps, so apps' offsets are added to it.
 * @param ceiling the next generation must exceed it
 * @param sequence rises with every write
 * @param claim the sequence of the write that began this generation
 * @param write names this version, and {@code ownersWrite} the last that a box wrote. Operators' versions follow from that.
 * @param amendments how many of those there have been. A writer that does not count them begins again.
 * @param owner null once released, and before the first claim
 * @param cause why it last changed hands, and {@code since} when
 * @param awaits earlier owners that may still have been riding out an outage when the slot was claimed
 * @param declined apps that were too busy for the last {@link Order.Lull} that was asked of them
 * @param unprepared the last few orders to prepare an app that have failed, in this generation
 * @param restarted the requests of the last few restarts that callers may repeat
 * @param fullVolumes a few apps whose volumes were nearly full when they were last open. It is only for reports.
 */
public record Binding(
        int slot,
        long generation,
        long claims,
        long ceiling,
        long sequence,
        long claim,
        String write,
        String ownersWrite,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long amendments,

        @Nullable Owner owner,
        String cause,
        StoreTime since,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Owner> awaits,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Order> orders,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<AppId> declined,

        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) List<Order.Unprepared> unprepared,
        @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> restarted,
        @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) List<FullVolume> fullVolumes,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        SortedMap<AppId, FailedStarts> failedStarts,

        Suspicion suspicion,
        Fences fences,
        SlotState state)
        implements Checksum.Required {
    public static final String PREFIX = "apps/";

    /** Nothing is ever stored for it. Boxes test their access to the bucket on its keys. */
    public static final int NO_SLOT = Integer.MAX_VALUE;

    public static String key(int slot) {
        return PREFIX + slot;
    }

    /** A slot that nobody has owned. */
    public static Binding blank(int slot, String write, StoreTime now) {
        return new Binding(
                slot,
                0,
                0,
                0,
                0,
                0,
                write,
                "",
                0,
                null,
                "first placed",
                now,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new TreeMap<>(),
                Suspicion.NONE,
                Fences.NONE,
                SlotState.EMPTY);
    }

    /** Empty if the body is corrupt, or is another slot's. */
    public static Optional<Binding> decode(int slot, byte[] body) {
        return Json.decode(body, Binding.class).filter(binding -> binding.slot == slot);
    }

    /** Reads the slot's object, which is null if there is none. */
    public static void read(Context context, int slot, Consumer<GetResult.@Nullable Found> reply) {
        VerifiedRead.start(context, key(slot), Checksum::holds, reply);
    }

    /** Writes it over that version until that is settled. What a loss finds there has been read as by {@link #read}. */
    public ConditionalWrite store(
            Context context, @Nullable ETag replaces, Consumer<ConditionalWrite.Outcome> settled) {
        return ConditionalWrite.start(context, replacing(replaces), outcome -> {
            if (outcome instanceof ConditionalWrite.Lost lost) {
                VerifiedRead.verify(
                        context,
                        key(slot),
                        lost.current(),
                        Checksum::holds,
                        found -> settled.accept(new ConditionalWrite.Lost(found, lost.mayHaveLanded())));
            } else {
                settled.accept(outcome);
            }
        });
    }

    public Write replacing(@Nullable ETag tag) {
        return new Write(key(slot), tag, Json.encode(this), OptionalLong.of(generation));
    }

    /** The sequence of the last write by a box. Operators cannot raise it, so their writes do not hide one that the store has forgotten. */
    public long ownersSequence() {
        return sequence - amendments;
    }

    /** Begins the next version. */
    public BindingEdit next(String newWrite) {
        return new BindingEdit(this, sequence + 1, newWrite);
    }

    /** The same version, before it is written, with its state stored in another way. */
    Binding withState(SlotState equivalent) {
        return new BindingEdit(this, sequence, write).state(equivalent).finish();
    }

    /** The oldest version of the catalog that may route to the app. Orders count from when they are placed. */
    public long fenceOf(AppId app) {
        long fence = fences.of(app);
        for (Order order : orders) {
            if (order instanceof Order.Fencing fencing && fencing.app().equals(app)) {
                fence = Math.max(fence, fencing.version());
            }
        }
        return fence;
    }

    /** Null if only a page can tell. */
    public @Nullable SavedState stateOf(AppId app) {
        return stateFor(app).inBinding(app);
    }

    /** An adoption counts while it waits: edges may route the app here before the owner hears that its own answer has landed. */
    SlotState stateFor(AppId app) {
        for (Order order : orders.reversed()) {
            if (order instanceof Order.Adopt adopt && adopt.app().equals(app)) {
                return state.with(Map.of(app, adopt.state()));
            }
        }
        return state;
    }

    /** Whether no box has had it since {@link BindingEdit#restartAt}. */
    public boolean isUnclaimedSinceRestart() {
        return owner == null && generation > 0 && generation == fences.all();
    }

    public boolean holds(Order order) {
        return orders.stream().anyMatch(waiting -> waiting.key().equals(order.key()));
    }

    public boolean ordersDeployOf(AppId app) {
        return orders.stream()
                .anyMatch(order -> order instanceof Order.Deploy deploy
                        && deploy.app().id().equals(app));
    }

    public Optional<String> whyNotPrepared(Order.Prepare order) {
        return unprepared.stream()
                .filter(answer -> answer.request().equals(order.request()))
                .map(Order.Unprepared::why)
                .findAny();
    }

    /** Whether this is that version by a box, or follows from it by operators' writes alone. */
    public boolean carriesOn(Binding written) {
        return sequence >= written.sequence
                && ownersWrite.equals(written.ownersWrite)
                && generation == written.generation
                && Objects.equals(owner, written.owner);
    }

    /** The owner, unless its tenure has ended (rule 9): it has released the slot, here or through its beat, or has been sealed. */
    public @Nullable Owner holder(Roster roster) {
        return owner == null || roster.hasLeft(owner) || isDisowned(roster) ? null : owner;
    }

    /** Whether its owner lives, and has released it through its beat. */
    public boolean isDisowned(Roster roster) {
        Member member = owner == null ? null : roster.member(owner.number());
        return member != null
                && member.trouble() != null
                && member.trouble().disowns(slot, generation)
                && member.asOwner().equals(owner);
    }

    /** An owner, past or present, that has left the roster but may still be serving, cut off with its witnesses. */
    public Optional<Owner> rider(Roster roster) {
        return Stream.concat(awaits.stream(), Stream.ofNullable(owner).filter(roster::hasLeft))
                .filter(earlier -> !roster.knowsStopped(earlier))
                .findFirst();
    }
}
