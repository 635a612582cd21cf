package lamplighter.protocol.state.binding;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a binding knows of apps that may bring their box down. Each claim from a dead owner adds that death, in its own write.
 *
 * <pre>
 * free --a chain of deaths that is beyond chance--> suspect --its turn--> on trial --its box dies--> held back
 * held back on weak evidence --after a while--> suspect
 * held back firmly --after a pause--> retried --it runs for five minutes--> free
 *                                     retried --its box dies--> held back firmly, for a longer pause
 * any --the slot's {@link Toll} points to it alone--> held back firmly
 * </pre>
 *
 * Two deaths make no suspect of an app that only {@linkplain DeathChain#showsNoPatternIn travelled along}.
 * An app is free again once the chain is old, other deaths explain it, or an owner that has outlived the suspects hands the slot on.
 * A restart or a deploy ends a hold.
 *
 * @param among if not empty, only these are suspects: they were on trial together when their box died
 * @param trial null until the present owner starts a suspect. It is stored before the start.
 * @param retried the apps that may run again, each with the hold that it returns to if its box dies
 * @param toll null until an owner has died in format 5
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Suspicion(
        DeathChain chain,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<AppId> among,
        @Nullable Trial trial,
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<AppId, HeldBack> heldBack,
        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<AppId, HeldBack> retried,
        @Format5 @Nullable Toll toll) {

    public static final Suspicion NONE =
            new Suspicion(DeathChain.NONE, List.of(), null, new TreeMap<>(), new TreeMap<>(), null);

    /** An app that was held back by coincidence is served again within the deadline for an orphan. */
    public static final Duration FIRST_HOLD = Duration.ofSeconds(45);

    /** Of a firm hold. Each retrial may cost a box, so it leaves time for one to come back, or for an operator to look. */
    public static final Duration FIRST_PAUSE = Duration.ofMinutes(15);

    private static final int PAUSE_GROWS_BY = 4;
    private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

    /** Beats are about a second and a half apart. */
    private static final int ALIKE_SECONDS = 2;

    private static final int ENOUGH_DEATHS = 4;

    /**
     * @param apps by id, the names of the slot's apps that are on trial now
     * @param decisive whether it is one app, which runs alone on trial on its box and ran at the last death too. If not, a death only
     *     narrows the suspects down.
     * @param age how many seconds that app had been running then
     */
    public record Trial(SortedMap<AppId, String> apps, boolean decisive, int age) {
        public static final Trial BETWEEN = new Trial(new TreeMap<>(), false, 0);

        public Trial {
            requireNonNull(apps);
        }
    }

    /**
     * An app that no box may start.
     *
     * @param age how many seconds it had been running at the death before the last
     * @param firm whether the evidence is strong. Format 3 cannot store a retrial, so there such a hold is for good.
     * @param relapse null until a box has died in a retrial
     */
    public record HeldBack(
            String app,
            DeathChain chain,
            int age,
            @JsonProperty("forGood") boolean firm,
            @Format4 @Nullable Relapse relapse) {
        public HeldBack {
            requireNonNull(app);
            requireNonNull(chain);
        }

        public StoreTime since() {
            return lastDeath().at();
        }

        /** How long a firm hold lasts at least. */
        public Duration pause() {
            double growth = StrictMath.pow(PAUSE_GROWS_BY, relapse == null ? 0 : relapse.count);
            return Spans.ofSeconds(Math.min(Spans.seconds(LONGEST_PAUSE), growth * Spans.seconds(FIRST_PAUSE)));
        }

        /**
         * All its retrials together keep one box down at most, and the first takes no fleet's last box for good. But no trial stands
         * behind a {@link Toll}'s hold, so that one waits for no box.
         */
        boolean mayBeRetried(Roster roster, StoreTime now) {
            if (roster.format() < Format.V4 || now.since(since()).abs().compareTo(pause()) < 0) {
                return false;
            }
            return chain.endsSlowly()
                    || (relapse == null && roster.members().size() > 1)
                    || lastDeath().isMadeUpFor(roster);
        }

        HeldBack relapsed(Departure gone) {
            return new HeldBack(
                    app,
                    chain,
                    age,
                    true,
                    new Relapse(relapse == null ? 1 : relapse.count + 1, DeathChain.Death.of(gone)));
        }

        private DeathChain.Death lastDeath() {
            return relapse == null ? chain.deaths().getLast() : relapse.last;
        }

        public String why() {
            return "it is held back%s as the likely cause of the deaths of %s; deploy a fix, or run 'lamplighter apps restart %s'"
                    .formatted(
                            firm ? "" : " for now",
                            String.join(
                                    ", ",
                                    chain.unexplained().stream()
                                            .map(DeathChain.Death::box)
                                            .toList()),
                            app);
        }
    }

    /** How many boxes have died in an app's retrials, and the last of them. */
    public record Relapse(int count, DeathChain.Death last) {
        public Relapse {
            requireNonNull(last);
        }
    }

    public Suspicion {
        chain = requireNonNullElse(chain, DeathChain.NONE);
        among = List.copyOf(among);
        heldBack = Collections.unmodifiableSortedMap(heldBack);
        retried = Collections.unmodifiableSortedMap(retried);
    }

    /** Whether apps of the slot must be tried before they run freely. */
    public boolean isOpen(Roster roster, StoreTime now) {
        return chain.isRecent(now) && chain.isBeyondChance(roster);
    }

    /**
     * Whether the app is held back, or would be a suspect if that owner were sealed now for its silence.
     *
     * @param ages as that owner's beat has them
     */
    public boolean wouldConcern(AppId app, DeathChain.Ages ages, Owner owner, Roster roster, StoreTime now) {
        Departure gone = requireNonNullElse(
                roster.departure(owner.incarnation()),
                new Departure(owner.number(), owner.box(), owner.incarnation(), 0, now, Departure.SILENT, true, null));
        DeathChain longer = chain.reviewed(roster).then(gone);
        return heldBack.containsKey(app)
                || isOnItsLastChance(app)
                || isOpen(roster, now)
                || (longer.isBeyondChance(roster) && !longer.showsNoPatternIn(ages, roster));
    }

    public boolean hasHighToll() {
        return toll != null && toll.isHigh();
    }

    /** Whether the toll names it, so that its box's death may hold it back. */
    public boolean isOnItsLastChance(AppId app) {
        return toll != null && toll.apps().containsKey(app);
    }

    /** Those apps, by id, ran at the last death and have started again. */
    public Suspicion withSurvivors(Map<AppId, String> apps) {
        return toll != null && toll.isHigh() ? withToll(toll.naming(apps)) : this;
    }

    private Suspicion withToll(Toll next) {
        return new Suspicion(chain, among, trial, heldBack, retried, next);
    }

    public boolean concerns(AppId app) {
        return among.isEmpty() || among.contains(app);
    }

    /** With no suspects. Holds stay. */
    private Suspicion cleared() {
        return new Suspicion(DeathChain.NONE, List.of(), null, heldBack, retried, toll);
    }

    /** The suspects have outlived their last box's death on a living one, so the deaths so far say nothing. */
    public Suspicion outlived() {
        return new Suspicion(DeathChain.NONE, List.of(), null, heldBack, retried, null);
    }

    public Suspicion with(@Nullable Trial next) {
        return new Suspicion(chain, among, next, heldBack, retried, toll);
    }

    /**
     * A hold is firm if the app had run as long at the last two deaths, and not for a mere moment, as when somebody kills a box as
     * soon as it serves. Any other ends in another trial.
     *
     * @param ages how many seconds apps had been running at the last death
     */
    public Suspicion settled(Map<AppId, Integer> ages, Roster roster, StoreTime now) {
        Suspicion next = this;
        for (Map.Entry<AppId, HeldBack> entry : heldBack.entrySet()) {
            HeldBack held = entry.getValue();
            int age = ages.getOrDefault(entry.getKey(), 0);
            if (held.firm()) {
                next = held.mayBeRetried(roster, now) ? next.retrying(entry.getKey(), held) : next;
            } else if (Math.min(age, held.age()) >= ALIKE_SECONDS && Math.abs(age - held.age()) <= ALIKE_SECONDS) {
                next = next.holding(entry.getKey(), new HeldBack(held.app(), held.chain(), held.age(), true, null));
            } else if (now.since(held.since()).abs().compareTo(FIRST_HOLD) >= 0) {
                next = new Suspicion(held.chain(), List.of(entry.getKey()), null, next.heldBack, next.retried, toll)
                        .holding(entry.getKey(), null);
            }
        }
        return next;
    }

    /** Without the holds that chance now explains. What was concluded from a box that had only lost the bucket is tried anew. */
    public Suspicion reviewed(Roster roster) {
        DeathChain known = chain.reviewed(roster);
        var held = new TreeMap<AppId, HeldBack>();
        for (Map.Entry<AppId, HeldBack> hold : heldBack.entrySet()) {
            DeathChain grounds = hold.getValue().chain().reviewed(roster);
            if (!grounds.equals(hold.getValue().chain())) {
                known = known.deaths().isEmpty() ? grounds : known;
            } else if (grounds.isBeyondChance(roster)) {
                held.put(hold.getKey(), hold.getValue());
            }
        }
        return new Suspicion(known, known.equals(chain) ? among : List.of(), trial, held, retried, toll);
    }

    /** @param why null to release the app */
    Suspicion holding(AppId app, @Nullable HeldBack why) {
        return new Suspicion(
                chain,
                among,
                trial,
                with(heldBack, app, why),
                with(retried, app, null),
                toll == null ? null : toll.without(app));
    }

    private Suspicion retrying(AppId app, HeldBack hold) {
        return new Suspicion(chain, among, trial, with(heldBack, app, null), with(retried, app, hold), toll);
    }

    /** That app has passed its retrial, if it had one. */
    public Suspicion acquitting(AppId app) {
        return new Suspicion(chain, among, trial, heldBack, with(retried, app, null), toll);
    }

    private static SortedMap<AppId, HeldBack> with(
            SortedMap<AppId, HeldBack> holds, AppId app, @Nullable HeldBack hold) {
        var changed = new TreeMap<>(holds);
        changed.compute(app, (_, _) -> hold);
        return changed;
    }

    /** @param gone how the last owner left, or null if it released the slot */
    Suspicion claimed(@Nullable Departure gone, Roster roster, StoreTime now) {
        Suspicion next = judged(gone, roster, now);
        if (gone == null || !gone.crashed() || roster.format() < Format.V5) {
            return next;
        }
        Toll before = requireNonNullElse(toll, Toll.NONE);
        Toll after = before.then(gone, roster);
        if (!after.condemns(before.apps().size(), roster)
                || retried.containsKey(before.apps().firstKey())) {
            return next.withToll(after);
        }
        Map.Entry<AppId, String> app = before.apps().firstEntry();
        return next.withToll(after.withHoldOf(app.getKey()))
                .holding(app.getKey(), after.holdOf(app.getKey(), app.getValue()));
    }

    private Suspicion judged(@Nullable Departure gone, Roster roster, StoreTime now) {
        // No hold ends here, since a claim may go by a roster that is not stored yet.
        DeathChain known = chain.reviewed(roster);
        if (!known.equals(chain)) {
            return new Suspicion(known, List.of(), trial, heldBack, retried, toll).judged(gone, roster, now);
        } else if (gone == null || !gone.crashed()) {
            return chain.isRecent(now) ? with(null) : cleared();
        } else if (!retried.isEmpty()) {
            // Nothing says whether they had started, since an app may kill its box before any write.
            AppId app = retried.firstKey();
            return holding(app, retried.firstEntry().getValue().relapsed(gone)).judged(gone, roster, now);
        }
        DeathChain longer = chain.then(gone);
        if (!longer.isBeyondChance(roster)) {
            return new Suspicion(longer, List.of(), null, heldBack, retried, toll);
        } else if (trial == null) {
            // If they were suspects already, the box died before any of them had started.
            boolean cleared = chain.boxes().size() > 1 && longer.deaths().size() > 1 && longer.standsAlone(roster);
            return new Suspicion(
                    cleared ? DeathChain.NONE.then(gone) : longer, List.of(), null, heldBack, retried, toll);
        }
        if (!trial.decisive() || chain.unexplained().size() < 2) {
            return new Suspicion(
                    longer,
                    trial.apps().isEmpty() ? among : List.copyOf(trial.apps().keySet()),
                    null,
                    heldBack,
                    retried,
                    toll);
        }
        // That explains the chain, so the slot's other apps are free.
        Map.Entry<AppId, String> app = trial.apps().firstEntry();
        return cleared()
                .holding(
                        app.getKey(),
                        new HeldBack(
                                app.getValue(),
                                longer,
                                chain.deaths().getLast().cutOff() ? 0 : trial.age(),
                                longer.unexplained().size() >= ENOUGH_DEATHS,
                                null));
    }
}
