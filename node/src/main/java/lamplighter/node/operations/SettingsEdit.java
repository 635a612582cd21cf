package lamplighter.node.operations;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import lamplighter.node.Parsing;
import lamplighter.node.secrets.SealingKey;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.OperatorException;
import lamplighter.operator.RosterConditions;
import lamplighter.operator.Session;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.RideNotice;
import lamplighter.operator.volumes.VolumeBucketClaim;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.Wire;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.s3.Location;
import org.jspecify.annotations.Nullable;

/** The keys of {@code cluster set}, all checked before any is applied. */
public final class SettingsEdit {

    private final List<UnaryOperator<Settings>> steps = new ArrayList<>();
    private final SortedMap<String, String> given;
    private final Set<String> keys;
    private UnaryOperator<Settings> rideOut = UnaryOperator.identity();
    private @Nullable String volumeBucket;
    private OptionalInt slots = OptionalInt.empty();

    /** @throws IllegalArgumentException for an unknown key, or a bad value */
    public SettingsEdit(Map<String, String> pairs) {
        given = new TreeMap<>(pairs);
        keys = given.keySet();
        pairs.forEach(this::add);
        var _ = applyTo(Settings.DEFAULT); // Settings check their own ranges.
    }

    /** @param notes what else was changed */
    public record Applied(List<String> notes, List<String> warnings) {}

    /** A refusal changes nothing. */
    public CompletableFuture<Applied> apply(Operator operator) {
        return ClusterSettings.show(operator.context())
                .thenCompose(now -> checkVolumeBucket(operator, now.id(), now.roster())
                        .thenCompose(remarks ->
                                apply(operator, now.roster(), now.catalog().slotLimit(), remarks)));
    }

    /** A mistyped one would be stored with every new volume. Completes with warnings. */
    private CompletableFuture<List<String>> checkVolumeBucket(Operator operator, String cluster, Roster roster) {
        String bucket = volumeBucket;
        if (bucket == null) {
            return CompletableFuture.completedFuture(List.of());
        } else if (roster.settings().rehearsal()) {
            throw refusal("a rehearsal keeps its volumes in its own bucket");
        }
        FormatCheck.require(roster, Format.V4, "volume-bucket");
        return VolumeBucketCheck.run(operator.node(), cluster, bucket)
                .thenCompose(remarks -> claim(operator, bucket).thenApply(_ -> remarks));
    }

    private static CompletableFuture<Void> claim(Operator operator, String bucket) {
        return Session.once(operator.context(), session -> VolumeBucketClaim.make(session, bucket))
                .exceptionally(failure -> {
                    throw refusal("%s must exist, at the same endpoint and for the same credentials: %s"
                            .formatted(bucket, Futures.cause(failure).getMessage()));
                })
                .thenAccept(isOurs -> {
                    if (!isOurs) {
                        throw refusal(
                                "%1$s holds the volumes of another cluster. Give this one a prefix of its own, as in %1$s/NAME"
                                        .formatted(bucket));
                    }
                });
    }

    /** The one that it sets, if any. */
    public Optional<Location> volumeBucket() {
        return Optional.ofNullable(volumeBucket).map(Location::parse);
    }

    private CompletableFuture<Applied> apply(Operator operator, Roster roster, int limit, List<String> remarks) {
        var conditions = new RosterConditions(operator.context(), "cluster set", given);
        if (!conditions.isDue(roster)) {
            return finishRepeat(operator, roster, limit);
        }
        if (slots.orElse(limit) < limit) {
            throw refusal("slots is %d, and can only be raised".formatted(limit));
        }
        Settings wanted = applyTo(roster.settings());
        var after = new Deadlines(new Timings(wanted, roster.members().size()), slots.orElse(roster.slots()));
        if (after.missesMoreThan(new Deadlines(roster.timings(), roster.slots()))) {
            throw refusal(after.objection().orElseThrow());
        }
        var warnings = new ArrayList<>(after.objection().stream().toList());
        warnings.addAll(remarks);
        if (keys.contains("secret-key") && wanted.secretKey() != null) {
            List<String> without = new SealingKey(wanted.secretKey()).boxesWithout(roster);
            if (!without.isEmpty()) {
                warnings.add("no app with a secret sealed to this key can start on %s, whose --secret-key-file lacks it"
                        .formatted(String.join(", ", without)));
            }
        }
        boolean ridesLonger = wanted.witness()
                && wanted.ride().compareTo(roster.settings().ride()) > 0
                && !roster.members().isEmpty();
        return (ridesLonger
                        ? RideNotice.give(operator.context(), wanted.ride(), operator.progress())
                        : CompletableFuture.completedFuture(operator.context()))
                // First, because they can still be refused, and because more slots may need the new budget.
                .thenCompose(context -> ClusterSettings.set(context, conditions, this::applyTo))
                .thenCompose(_ -> fitSlots(operator.changes(), after.mostSlots(limit), limit))
                .thenApply(now -> new Applied(now < limit ? List.of(lowered(limit, now)) : List.of(), warnings));
    }

    /** The first command may have ended between the settings and the slots. Those follow only while its settings still stand. */
    private CompletableFuture<Applied> finishRepeat(Operator operator, Roster roster, int limit) {
        int most = new Deadlines(roster.timings(), roster.slots()).mostSlots(slots.orElse(limit));
        boolean isOpen = applyTo(roster.settings()).equals(roster.settings())
                && slots.stream().allMatch(wanted -> limit < wanted && wanted <= most);
        return (isOpen ? fitSlots(operator.changes(), most, limit) : CompletableFuture.completedFuture(limit))
                .thenApply(_ -> new Applied(List.of(), List.of()));
    }

    /** A new budget caps them. Otherwise a later import would open more slots than it can rebind in time. */
    private CompletableFuture<Integer> fitSlots(HostChanges changes, int most, int limit) {
        if (slots.isPresent()) {
            return changes.raiseSlotLimit(slots.getAsInt());
        }
        return keys.contains("budget") && most < limit
                ? changes.capSlotLimit(most, limit)
                : CompletableFuture.completedFuture(limit);
    }

    private static String lowered(int from, int to) {
        return "Lowered slots from %d to %d, so that this budget can rebind them in 60 s.".formatted(from, to)
                + " Further apps share slots; raise slots again with the budget.";
    }

    private static OperatorException refusal(String why) {
        return new OperatorException(OperatorException.Kind.CONFLICT, "nothing was changed: " + why);
    }

    private Settings applyTo(Settings settings) {
        Settings result = settings;
        for (UnaryOperator<Settings> step : steps) {
            result = step.apply(result);
        }
        // Last, since witness=off would otherwise undo it, and hide that the two contradict each other.
        return rideOut.apply(result);
    }

    private void add(String key, String value) {
        switch (key) {
            case "lease" -> steps.add(settings -> settings.withLeaseMillis(leaseMillis(value)));
            case "budget" ->
                steps.add(settings -> settings.withBudget(Parsing.wholeNumber(key, value, 100, 1_000_000)));
            case "rebalance" -> steps.add(settings -> settings.withRebalance(isOn(key, value)));
            case "witness" -> steps.add(settings -> settings.withWitness(isOn(key, value)));
            case "witness-lease" -> steps.add(settings -> settings.withWitnessLeaseMillis(leaseMillis(value)));
            case "ride-out" -> rideOut = settings -> settings.withRide(ride(value));
            case "orphan-wait" ->
                steps.add(settings -> settings.withOrphanWaitMillis(
                        value.equals("0") ? 0 : Quantities.duration(value).toMillis()));
            case "retry-reads" -> steps.add(settings -> settings.withRetryReads(isOn(key, value)));
            case "secret-key" ->
                steps.add(settings -> settings.withSecretKey(value.isEmpty() ? null : new SealingKey(value).text()));
            case "volume-bucket" -> {
                String url = value.isEmpty() ? null : Location.parse(value).toString();
                volumeBucket = url;
                steps.add(settings -> settings.withVolumeBucket(url));
            }
            case "slots" -> slots = OptionalInt.of(Parsing.wholeNumber(key, value, 1, Wire.MOST_SLOTS));
            default ->
                throw new IllegalArgumentException(
                        "there is no setting '" + key
                                + "': the keys are lease, budget, rebalance, witness, witness-lease, ride-out, orphan-wait, retry-reads, secret-key, volume-bucket and slots");
        }
    }

    /** Zero is how auto is stored, so {@code lease=0s} must not reach the settings as zero. */
    private static long leaseMillis(String value) {
        return value.equals("auto") ? 0 : Math.max(1, Quantities.duration(value).toMillis());
    }

    private static Duration ride(String value) {
        try {
            return value.equals("on")
                    ? Settings.LONGEST_RIDE
                    : value.equals("off") ? Duration.ZERO : Quantities.duration(value);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "ride-out must be on, off or a duration such as 2h, not '" + value + "'", e);
        }
    }

    private static boolean isOn(String key, String value) {
        return switch (value) {
            case "on" -> true;
            case "off" -> false;
            default -> throw new IllegalArgumentException(key + " must be on or off, not '" + value + "'");
        };
    }
}
