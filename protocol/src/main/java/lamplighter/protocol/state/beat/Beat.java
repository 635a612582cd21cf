package lamplighter.protocol.state.beat;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.RevisionClock;
import lamplighter.protocol.state.roster.Sequences;
import lamplighter.protocol.state.roster.WriteTrouble;
import org.jspecify.annotations.Nullable;

/**
 * The object that an incarnation rewrites to stay alive, and on which its death is written (rule 5).
 *
 * @param sequence counts this incarnation's attempts, so that each body is unique and names its write
 * @param admitted the epoch that admitted it, or 0 until it knows
 * @param follows the last few incarnations of this name that are known to have stopped
 * @param vacated why the first of those was sealed; stated only while joining
 * @param cutOff an earlier incarnation of its agent that was sealed only for want of the bucket; stated only while joining
 * @param replaced what the crashed predecessor's beat had listed, while its heirs may still ask
 * @param strikes how many of its predecessors' crashes still count towards probation
 * @param witnesses the edges whose vouches it also needs. A seal keeps them only if the box may still be riding on them.
 * @param sent when it was sent, by the roster's revisions; may be empty
 * @param sentAfter when it was sent at the earliest, by the clock of the last progress mark that the box had read
 * @param formats null from a release that knows only format 3
 * @param verdict present once it is evicted or sealed
 */
public record Beat(
        String incarnation,
        long sequence,
        Profile profile,
        BoxState state,
        long leaseMillis,
        long admitted,
        List<String> follows,
        @Nullable String vacated,
        @Nullable String cutOff,
        @Nullable Replaced replaced,
        int strikes,
        long uptimeMillis,
        Load load,
        @Nullable WitnessTerm witnesses,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<RevisionClock.Offset> sent,

        @Nullable StoreTime sentAfter,
        @Nullable KnownFormats formats,
        @Nullable Verdict verdict)
        implements Checksum.Carried {

    public static final String PREFIX = "beats/";
    /** The signal of a live beat that waits to be admitted. Other signals are those of {@link BoxState}. */
    public static final int JOINING = 15;

    private static final int SIGNALS = 16;

    /** The deadline has room for a standby to wait out a lease this long, after the owner's. */
    private static final Duration PROMPT_LEASE = Deadlines.REBOUND.dividedBy(5);

    /**
     * @param digest the sum of {@link #digestOf} over the slots held, to compare with the roster's heirs
     *
     * @param apps those in trouble and those awake, busiest first
     * @param provesAccess whether it has lately shown that it can write bindings; only while another box cannot
     * @param news see {@link LoadNews}
     * @param sequences of the slots that it holds or has lately left. While it joins, those of its predecessor.
     * @param readiness null from a box that prepares nothing, and from 0.6.1
     * @param copies for each slot with no images to keep, the number of the standing heir that keeps a copy of its binding
     * @param saves of its apps that are not listed, and of its predecessors'
     * @param recovering whether it has orphans to wake or to start. Its usage may not show them yet.
     */
    public record Load(
            int slots,
            long digest,
            Usage usage,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<AppLoad> apps,

            Starts starts,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<Kept> kept,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<Closed> closed,

            @Nullable WriteTrouble trouble,
            WriteTrouble.@Nullable Keys keys,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean provesAccess,

            int news,
            @Nullable Sequences sequences,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean recovering,

            @Nullable Readiness readiness,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            SortedMap<Integer, Integer> copies,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<Saves> saves) {
        public static final Load NONE = new Load(0, 0, Usage.NONE, List.of());

        public Load(int slots, long digest, Usage usage, List<AppLoad> apps) {
            this(
                    slots,
                    digest,
                    usage,
                    apps,
                    Starts.NONE,
                    List.of(),
                    List.of(),
                    null,
                    null,
                    false,
                    LoadNews.IDLE,
                    null,
                    false,
                    null,
                    new TreeMap<>(),
                    List.of());
        }

        /** As the roster is to have it. */
        public @Nullable WriteTrouble troubleWithKeys() {
            WriteTrouble rest = trouble == null ? WriteTrouble.NONE : trouble;
            return new WriteTrouble(rest.stuck(), rest.disowned(), keys).orNull();
        }

        /** The slots that are to come here, and whose apps it has failed to prepare. */
        public List<Readiness.Arriving> unprepared() {
            return readiness == null
                    ? List.of()
                    : readiness.arriving().stream()
                            .filter(slot -> slot.failure() != null)
                            .toList();
        }

        /** Its own slots that should go to their standing heirs. */
        public List<Readiness.Waiting> withSlowTakers() {
            return readiness == null
                    ? List.of()
                    : readiness.waiting().stream()
                            .filter(slot -> slot.slowTaker() != null)
                            .toList();
        }

        public Load numbered(int itsNews) {
            return new Load(
                    slots,
                    digest,
                    usage,
                    apps,
                    starts,
                    kept,
                    closed,
                    trouble,
                    keys,
                    provesAccess,
                    itsNews,
                    sequences,
                    recovering,
                    readiness,
                    copies,
                    saves);
        }

        public Load with(@Nullable Sequences stated, List<Saves> inherited) {
            return new Load(
                    slots,
                    digest,
                    usage,
                    apps,
                    starts,
                    kept,
                    closed,
                    trouble,
                    keys,
                    provesAccess,
                    news,
                    stated,
                    recovering,
                    readiness,
                    copies,
                    inherited);
        }

        public List<VolumeUse.Loss> lostWrites() {
            return usage.volumes() == null ? List.of() : usage.volumes().lost();
        }

        /** With these before its own. */
        public Load withLosses(List<VolumeUse.Loss> earlier) {
            VolumeUse own = Objects.requireNonNullElse(usage.volumes(), VolumeUse.NONE);
            return earlier.isEmpty() ? this : with(own.losing(VolumeUse.Loss.join(earlier, own.lost())));
        }

        private Load with(VolumeUse volumes) {
            return new Load(
                    slots,
                    digest,
                    usage.with(volumes),
                    apps,
                    starts,
                    kept,
                    closed,
                    trouble,
                    keys,
                    provesAccess,
                    news,
                    sequences,
                    recovering,
                    readiness,
                    copies,
                    saves);
        }

        /** What the box's next beat says, if its size shows that it is idle. */
        public Load idle() {
            var proof = new Starts(starts.proven(), List.of(), List.of(), List.of());
            return new Load(
                    slots,
                    digest,
                    new Usage(usage.limits(), List.of(), 0),
                    List.of(),
                    proof,
                    List.of(),
                    List.of(),
                    null,
                    null,
                    false,
                    LoadNews.IDLE,
                    null,
                    false,
                    null,
                    copies,
                    List.of());
        }

        public static long digestOf(int slot) {
            return Hashes.mix(slot) >>> 40;
        }
    }

    public record Replaced(String incarnation, List<AppId> awake) {}

    /** One stored version of a beat. */
    public record Version(String tag, StoreTime stamped) {}

    /**
     * @param crashed whether the incarnation ended without draining, which counts towards probation
     * @param barred the last beat that an evicted box wrote itself, from which its lease counts
     */
    public record Verdict(
            String write,
            String cause,
            boolean crashed,
            @Nullable Version barred) {}

    /** Takes the place of a beat that cannot be read, and so may have stated any lease. */
    public static Beat standIn(
            String incarnation, Profile profile, BoxState state, long admitted, @Nullable WitnessTerm term) {
        long lease = Timings.LONGEST_LEASE.toMillis();
        return new Beat(
                incarnation,
                0,
                profile,
                state,
                lease,
                admitted,
                List.of(),
                null,
                null,
                null,
                0,
                0,
                Load.NONE,
                term,
                List.of(),
                null,
                null,
                null);
    }

    public static String key(String box) {
        return PREFIX + box;
    }

    public static Optional<Beat> decode(byte[] body) {
        return Json.decode(body, Beat.class);
    }

    /** Empty if the body is corrupt, or is another box's. */
    public static Optional<Beat> decode(String box, byte[] body) {
        return decode(body).filter(beat -> beat.profile.box().equals(box));
    }

    /** What a listing reveals of a beat. It only tells a warden which bodies are worth reading. */
    public static int signalOfSize(long size) {
        return (int) (size % SIGNALS);
    }

    /** The {@link LoadNews} of a beat of that size. */
    public static int newsOfSize(long size) {
        return (int) (size / SIGNALS % LoadNews.COUNT);
    }

    public static boolean signalsSeal(int signal) {
        return signal == BoxState.SEALED.signal() || signal == BoxState.COLLECTED.signal();
    }

    public int signal() {
        return admitted == 0 && verdict == null ? JOINING : state.signal();
    }

    public boolean isSealed() {
        return signalsSeal(state.signal());
    }

    /**
     * While this beat stands, its box may serve an orphan as its first heir without first telling of the claim. A standby must then wait for
     * its seal, so only a healthy box that can be sealed promptly does that. A verdict has replaced the state that the box gave.
     */
    public boolean mayServeUntoldClaims() {
        return verdict == null
                ? state == BoxState.SERVING && (witnesses != null || lease().compareTo(PROMPT_LEASE) <= 0)
                : !isSealed() || witnesses != null;
    }

    public KnownFormats knownFormats() {
        return Objects.requireNonNullElse(formats, KnownFormats.UNSTATED);
    }

    public Duration lease() {
        return Duration.ofMillis(leaseMillis);
    }

    public @Nullable Sequences sequences() {
        return load.sequences();
    }

    /** All that it tells of volumes, its own first. */
    public List<Saves> saves() {
        Sequences held = load.sequences();
        return Stream.concat(
                        held == null ? Stream.empty() : AppLoad.savesOf(load.apps(), held.floor(), incarnation),
                        load.saves().stream())
                .toList();
    }

    /** What the beat that takes this one's place is to say of it. */
    public @Nullable Replaced asReplaced() {
        List<AppId> awake = load.apps().stream()
                .filter(app -> app.routed() != null && !app.starting())
                .map(AppLoad::id)
                .filter(Objects::nonNull)
                .toList();
        return verdict != null && verdict.crashed() && !awake.isEmpty() ? new Replaced(incarnation, awake) : null;
    }

    public String cause() {
        return verdict == null ? "" : verdict.cause();
    }

    public @Nullable Version barred() {
        return verdict == null ? null : verdict.barred();
    }

    /** Bars further beats. The lease that it stated must still run out before the seal (rule 6). */
    public Beat evicted(String write, String cause) {
        return evicted(write, cause, null);
    }

    /** @param stored the version that holds this beat; without it, the lease counts from the eviction */
    public Beat evicted(String write, String cause, @Nullable Version stored) {
        return ended(BoxState.EVICTED, new Verdict(write, cause, false, stored), witnesses);
    }

    /** The box is known to have stopped. An eviction stays the cause, whoever seals it. */
    public Beat sealed(String write, String cause, boolean crashed) {
        boolean evicted = state == BoxState.EVICTED;
        return ended(BoxState.SEALED, new Verdict(write, evicted ? cause() : cause, crashed && !evicted, null), null);
    }

    /** For an agent that seals its own incarnation. Only it can say that no volume is open any more, and what was given up. */
    public Beat withVolumesClosed(List<VolumeUse.Loss> lost) {
        Load last = load.with(VolumeUse.NONE.losing(VolumeUse.Loss.join(load.lostWrites(), lost)));
        return with(state, last, witnesses, verdict);
    }

    /** Sealed on time, though nothing proves that the box has stopped riding on that term. */
    public Beat sealedUnconfirmed(String write, String cause, WitnessTerm term) {
        return ended(BoxState.SEALED, requireNonNull(sealed(write, cause, true).verdict()), term);
    }

    /** Warns a newcomer under this name that a delete is on its way. */
    public Beat collected(String write) {
        return ended(BoxState.COLLECTED, new Verdict(write, cause(), false, null), witnesses);
    }

    /** This beat as a conditional write, padded with spaces so that its size gives its signal and its news. */
    public Write replacing(@Nullable ETag tag) {
        byte[] json = Json.encode(this);
        int spaces = Math.floorMod(signal() + SIGNALS * load.news() - json.length, SIGNALS * LoadNews.COUNT);
        return new Write(key(profile.box()), tag, padded(json, spaces));
    }

    /** Other bytes that say the same, by their size too. */
    public static byte[] respelled(byte[] body) {
        return padded(body, SIGNALS * LoadNews.COUNT);
    }

    private static byte[] padded(byte[] body, int spaces) {
        byte[] longer = Arrays.copyOf(body, body.length + spaces);
        Arrays.fill(longer, body.length, longer.length, (byte) ' ');
        return longer;
    }

    private Beat ended(BoxState end, Verdict reason, @Nullable WitnessTerm term) {
        return with(end, load, term, reason);
    }

    private Beat with(BoxState end, Load last, @Nullable WitnessTerm term, @Nullable Verdict reason) {
        return new Beat(
                incarnation,
                sequence,
                profile,
                end,
                leaseMillis,
                admitted,
                follows,
                vacated,
                cutOff,
                replaced,
                strikes,
                uptimeMillis,
                last,
                term,
                sent,
                sentAfter,
                formats,
                reason);
    }
}
