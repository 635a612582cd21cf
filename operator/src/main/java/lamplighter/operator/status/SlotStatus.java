package lamplighter.operator.status;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import lamplighter.operator.Beats;
import lamplighter.operator.BoxIncarnation;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * How one slot stands: served by a member, or dark for a reason.
 *
 * @param server the member that serves it, or null if it is dark
 * @param since when it went dark, if that is known
 * @param apps what the server's beat says of its apps, in this slot or not
 * @param beatAt when that beat was stored
 * @param refusal why its server starts none of its apps, asked for or not, or null
 */
public record SlotStatus(
        @Nullable Member server,
        String whyDark,
        @Nullable StoreTime since,
        List<AppLoad> apps,
        @Nullable StoreTime beatAt,
        Gap gap,
        @Nullable String refusal) {
    /** What it waits for while it is dark, if nothing is wrong. */
    public enum Gap {
        NONE,
        PLANNED_MOVE,
        FIRST_CLAIM
    }

    /** A planned move takes about a second. Edges hold its requests for over twice this long. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(10);

    /** Whether an app is dark only for the moment of a planned move. One with an offset has come from another slot. */
    boolean isMoving(boolean hasOffset, StoreTime now) {
        return (gap == Gap.PLANNED_MOVE || (gap == Gap.FIRST_CLAIM && hasOffset))
                && since != null
                && now.since(since).compareTo(STUCK_AFTER) < 0;
    }

    public boolean isDark() {
        return server == null;
    }

    /** Why requests for the app fail though the slot is served, or null. */
    public @Nullable String troubleOf(String app) {
        return refusal != null
                ? "app %s is refused: %s".formatted(app, refusal)
                : troubled(app)
                        .map(load -> "app %s %s failing: %s"
                                .formatted(app, load.standsForTheRest() ? "may be" : "is", load.trouble()))
                        .orElse(null);
    }

    /** Since when the app's requests have failed, for want of a server or for its own trouble, if that is known. */
    public @Nullable StoreTime darkSince(String app) {
        Long millis = troubled(app).map(AppLoad::troubleMillis).orElse(null);
        return millis == null || beatAt == null ? since : beatAt.minus(Duration.ofMillis(millis));
    }

    private Optional<AppLoad> troubled(String app) {
        return apps.stream()
                .filter(load -> load.app().equals(app))
                .max(Comparator.comparing(load -> load.trouble() != null))
                .or(() -> apps.stream().filter(AppLoad::standsForTheRest).findAny())
                .filter(load -> load.trouble() != null);
    }

    static SlotStatus dark(String why, @Nullable StoreTime since) {
        return dark(why, since, Gap.NONE);
    }

    private static SlotStatus dark(String why, @Nullable StoreTime since, Gap gap) {
        return new SlotStatus(null, why, since, List.of(), null, gap, null);
    }

    static SlotStatus served(Member server, List<AppLoad> apps, @Nullable StoreTime beatAt) {
        return new SlotStatus(server, "", null, apps, beatAt, Gap.NONE, null);
    }

    /** Adds what the slot's class says against running its apps. */
    SlotStatus refusing(Roster roster, int slot) {
        String why =
                server == null || server.profile().meets(roster.classOf(slot).constraint())
                        ? null
                        : refusal(roster, slot);
        return refusing(why);
    }

    SlotStatus refusing(@Nullable String why) {
        return why == null ? this : new SlotStatus(server, whyDark, since, apps, beatAt, gap, why);
    }

    /** Such an app is not meant to run, so only the lack of an owner counts against it. */
    SlotStatus forSuspendedApp() {
        return new SlotStatus(server, whyDark, since, List.of(), beatAt, gap, null);
    }

    /** Why no box would start the slot's apps, or null. */
    static @Nullable String refusal(Roster roster, int slot) {
        Constraint constraint = roster.classOf(slot).constraint();
        return roster.members().stream().anyMatch(member -> member.profile().meets(constraint))
                ? null
                : "no eligible box is live: it needs %s".formatted(constraint.text());
    }

    /** Of that slot, which this member owns. */
    static SlotStatus ownedBy(Member member, int slot, Beats.@Nullable Stored stored, ReachReports reach) {
        SlotStatus status = ownedBy(member, stored, reach);
        if (stored == null || status.isDark()) {
            return status;
        }
        return stored.beat().load().closed().stream()
                .filter(closed -> closed.slot() == slot)
                .map(closed -> dark(
                        "its owner %s is handing it over, and has yet to stop its apps and release it"
                                .formatted(member.box()),
                        stored.modified().minus(Duration.ofMillis(closed.millis())),
                        Gap.PLANNED_MOVE))
                .findAny()
                .orElse(status);
    }

    /** Of the open slots that this member owns. A beat of a later incarnation means that it is sealed, and about to leave. */
    static SlotStatus ownedBy(Member member, Beats.@Nullable Stored stored, ReachReports reach) {
        String box = member.box();
        if (stored == null) {
            return dark("the beat of its owner " + box + " is missing or corrupt", null);
        }
        Beat beat = stored.beat();
        if (!beat.incarnation().equals(member.incarnation())) {
            return dark(
                    "its owner " + box + " has restarted",
                    stored.modified().minus(Duration.ofMillis(beat.uptimeMillis())));
        }
        if (beat.verdict() != null) {
            return dark("its owner %s is %s (%s)".formatted(box, beat.state().text(), beat.cause()), stored.modified());
        }
        if (!stored.isRunning()) {
            return dark(
                    "its owner %s has not beaten for %s, and its lease of %s has run out"
                            .formatted(box, Spans.text(stored.age()), Spans.text(beat.lease())),
                    new StoreTime(stored.modified().epochMillis() + beat.leaseMillis()));
        }
        if (!reach.complainants(member).isEmpty()) {
            return dark(
                    "its owner %s has its lease, but requests from %s do not reach it"
                            .formatted(box, String.join(", ", reach.complainants(member))),
                    reach.failingSince(member));
        }
        return served(member, beat.load().apps(), stored.modified());
    }

    static SlotStatus stateLost(String app) {
        return dark(
                "the bucket has lost its state; restore that, or run 'lamplighter apps confirm-lost %s' to start it empty"
                        .formatted(app),
                null);
    }

    static SlotStatus undefined(String app, Versions versions) {
        if (versions.isBeingRestored()) {
            return dark("it is being restored; if that was interrupted, restore it again or delete it", null);
        }
        return dark(
                (versions.status() == Versions.Status.LOST
                                ? "the bucket has lost its definition; restore that, or run 'lamplighter apps confirm-lost %1$s' and then 'lamplighter apps set %1$s'"
                                : "it waits for its whole definition; give that with 'lamplighter apps set %s'")
                        .formatted(app),
                null);
    }

    static SlotStatus moving(Mapping mapping, CatalogHead head) {
        HostRow host = mapping.host();
        String change = host.isLive()
                ? "app %s is moving"
                : host.isLeaving() ? "it is being taken from app %s" : "it is being given to app %s";
        return dark(
                change.formatted(host.app()) + "; if that lasts, repeat the command",
                head.moves().get(host.isLive() ? mapping.app().version() : host.version()),
                Gap.PLANNED_MOVE);
    }

    /**
     * @param roster read after the binding, so that it knows the owner if the owner is alive (rule 8)
     * @param isRunning the last box to stop stays in the roster, since nobody is left to take it out
     */
    static SlotStatus of(
            Binding binding, Roster roster, Function<Member, SlotStatus> ownedBy, Predicate<Member> isRunning) {
        Owner owner = binding.owner();
        Member heir = roster.heir(binding.slot());
        boolean heirRuns =
                heir != null && isRunning.test(heir) && binding.rider(roster).isEmpty();
        String next = heir != null
                ? isRunning.test(heir)
                        ? heir.box() + " has yet to claim it"
                        : "its heir " + heir.box() + " is not running; start a box if none is"
                : roster.members().isEmpty() ? "no box is running" : "no box has been chosen for it yet";
        if (owner == null) {
            String past = binding.generation() == 0
                    ? "it has never had an owner"
                    : "it was released (" + binding.cause() + ")";
            return dark(
                    past + ", and " + next,
                    binding.since(),
                    !heirRuns ? Gap.NONE : binding.generation() == 0 ? Gap.FIRST_CLAIM : Gap.PLANNED_MOVE);
        }
        Member member = roster.member(owner.number());
        Owner awaited = binding.rider(roster).orElse(null);
        if (awaited != null) {
            return dark(
                    "its last owner %s may still be serving, cut off with its witnesses; if it is off, run 'lamplighter confirm-down %s'"
                            .formatted(awaited.box(), BoxIncarnation.of(awaited)),
                    binding.since());
        }
        if (binding.isDisowned(roster)) {
            return dark(
                    "its owner %s could not write its binding and gave it up, and %s".formatted(owner.box(), next),
                    null);
        } else if (member != null && !roster.hasLeft(owner)) {
            return ownedBy.apply(member);
        }
        Departure departure = roster.departure(owner.incarnation());
        return departure == null
                ? dark("its owner %s has left, and %s".formatted(owner.box(), next), null)
                : dark(
                        "its owner %s has left (%s), and %s".formatted(owner.box(), departure.cause(), next),
                        departure.at(),
                        heirRuns && departure.cause().equals(Departure.SHUT_DOWN) ? Gap.PLANNED_MOVE : Gap.NONE);
    }
}
