package lamplighter.operator.move;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Crossing;
import lamplighter.protocol.state.move.Vacancies;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * Carries every key that its writers have not carried themselves: those that a listing shows, and then the {@link NamedKeys}.
 *
 * <p>A node that has not heard of the move may create a page, and name it in a binding that is not frozen yet. So the source is listed
 * again until a listing shows no such key.
 */
public final class Transfer {
    private static final List<String> FOLDERS =
            List.of(RosterHead.SNAPSHOTS, "catalog/", Binding.PREFIX, StatePage.PREFIX, Beat.PREFIX);
    private static final Pattern BINDING_OR_BEAT = Pattern.compile(Binding.PREFIX + "\\d+|" + Beat.PREFIX + "[^/]+");
    static final int AT_ONCE = 64;
    private static final int REQUESTS_PER_KEY = 5;

    /** Of the spare rate, even if one throttle covers both buckets. */
    private static final double SHARE = 0.3;

    /** Each throttle halves the pace for good, down to this part of it. A box that is throttled once slows its commits for long. */
    private static final double SLOWEST = 0.125;

    private static final Duration POLL = Duration.ofMillis(500);
    private static final int BEATS_READ_PER_POLL = 16;
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(3);

    private final Session fleet;
    private final Context source;
    private final Context target;
    private final Crossing crossing;
    private final Roster roster;
    private final Progress progress;

    /** The keys that are known to be in the target. */
    private final Set<String> there = new HashSet<>();

    private long carried;
    private boolean foundUnfrozen;
    private boolean over;
    private double pace = 1;
    private LocalTick slowedAt = LocalTick.LONG_AGO;

    Transfer(Session fleet, Context source, Context wholeTarget, BucketMove move, Progress progress) {
        this.fleet = fleet;
        this.source = source;
        var place = new PrefixedBucket(wholeTarget.bucket(), move.root());
        this.target = wholeTarget.on(new Vacancies(wholeTarget.on(place)));
        roster = fleet.rosters().roster();
        this.progress = progress;
        crossing = new Crossing(source, move, place, wholeTarget.bucket(), () -> {});
    }

    /** Whether the key is one of the cluster's. The bucket may hold other things, even in the same folders, and they are left alone. */
    private static boolean isOurs(String key) {
        return key.equals(RosterHead.KEY)
                || NamedKeys.HEADS.contains(key)
                || NamedKeys.FIXED.contains(key)
                || BINDING_OR_BEAT.matcher(key).matches()
                || StatePage.isKey(key)
                || PageRef.versionOf(key).isPresent()
                || RosterHead.Snapshot.epochOfKey(key).isPresent();
    }

    /** Whether the key lies in the part of the bucket that a move takes. */
    public static boolean takes(String key) {
        return key.equals(RosterHead.KEY)
                || key.equals(EdgeDirectory.KEY)
                || (FOLDERS.stream().anyMatch(key::startsWith) && !key.startsWith(BucketMove.KEY));
    }

    /** The roster goes first, since every node reads it. Completes with the number of keys carried. */
    CompletableFuture<Long> run() {
        return Futures.<Boolean>retried(source, (failed, done) -> crossing.fence(failed, () -> done.accept(true)))
                .thenCompose(_ -> carry(RosterHead.KEY))
                .thenCompose(_ -> awaitMembers(source.now()))
                .thenCompose(_ -> Futures.until(source, Duration.ZERO, this::pass))
                .thenCompose(_ -> over ? Futures.done() : carryNamed())
                .thenApply(_ -> carried);
    }

    /**
     * A member's beat is left to its box, or to the warden that seals it. A copy would be a new version, whose lease would have to be
     * waited out again. This also leaves no live box behind, and keeps the mover out of the way while they cross.
     */
    private CompletableFuture<Void> awaitMembers(LocalTick began) {
        List<String> awaited =
                roster.members().stream().map(member -> Beat.key(member.box())).collect(toCollection(ArrayList::new));
        int all = awaited.size();
        return Futures.until(
                source,
                POLL,
                () -> listTarget(Beat.PREFIX)
                        .thenCompose(crossed -> Futures.list(source, Beat.PREFIX)
                                .thenCompose(here -> strikeOff(awaited, here).thenApply(_ -> {
                                    progress.update("Waiting for the boxes", all - (long) awaited.size(), all);
                                    return awaited.isEmpty()
                                            || over
                                            || !(showsLife(crossed) || showsLife(here))
                                            || source.elapsed(began, LONGEST_WAIT);
                                }))));
    }

    /** Removes the beats that are sealed or in the target. A few are read each time, in case its listing lacks them. */
    private CompletableFuture<Void> strikeOff(List<String> awaited, ListResult.Page here) {
        Set<String> sealed = here.entries().stream()
                .filter(beat -> Beat.signalsSeal(Beat.signalOfSize(beat.size())))
                .map(ListResult.Entry::key)
                .collect(Collectors.toSet());
        awaited.removeIf(key -> there.contains(key) || sealed.contains(key));
        Collections.rotate(awaited, -BEATS_READ_PER_POLL);
        return Fanout.each(
                awaited.stream().limit(BEATS_READ_PER_POLL).toList(),
                BEATS_READ_PER_POLL,
                key -> Futures.object(target, key).thenAccept(found -> found.ifPresent(_ -> awaited.remove(key))));
    }

    /** A fleet that is off seals nobody. */
    private static boolean showsLife(ListResult.Page beats) {
        return beats.entries().stream()
                .anyMatch(beat -> beats.now().since(beat.modified()).abs().compareTo(Deadlines.KNOWN) < 0);
    }

    /** Completes with whether all that it listed had been frozen before. */
    private CompletableFuture<Boolean> pass() {
        foundUnfrozen = false;
        // The target is listed first, so that whatever it has was frozen before the listing of the source began.
        return listTarget("")
                .thenCompose(_ -> Futures.list(source, ""))
                .thenApply(here -> here.entries().stream()
                        .filter(entry -> isOurs(entry.key())
                                && !there.contains(entry.key())
                                && !Vacancies.isOne(entry.key(), entry.size()))
                        .map(ListResult.Entry::key)
                        .toList())
                .thenCompose(keys -> Session.each(keys, AT_ONCE, "Moving objects", progress, this::carryInTurn))
                .thenApply(_ -> over || !foundUnfrozen);
    }

    private CompletableFuture<Void> carryNamed() {
        return new NamedKeys(fleet, target, this::carryInTurn, () -> pause(1)).carryAll(progress);
    }

    private CompletableFuture<ListResult.Page> listTarget(String prefix) {
        return Futures.list(target, prefix).thenApply(listing -> {
            listing.entries().forEach(entry -> there.add(entry.key()));
            return listing;
        });
    }

    private CompletableFuture<Void> carryInTurn(String key) {
        return over || there.contains(key)
                ? Futures.done()
                : CompletableFuture.allOf(carry(key), pause(REQUESTS_PER_KEY));
    }

    private CompletableFuture<Void> pause(int requests) {
        Duration turn =
                Spans.ofSeconds(AT_ONCE * requests / (SHARE * roster.timings().spareRate()));
        return Futures.sleep(source, Spans.times(turn, source.random().nextDouble(0.5, 1.5) / pace));
    }

    private CompletableFuture<Void> carry(String key) {
        return Futures.<Boolean>retried(
                        source,
                        (failed, written) -> crossing.carry(key, failed.andThen(this::slowIfThrottled), written, () -> {
                            over = true;
                            written.accept(false);
                        }))
                .thenAccept(written -> {
                    if (written) {
                        there.add(key);
                        carried++;
                        foundUnfrozen = true;
                    }
                });
    }

    private void slowIfThrottled(Failure failure) {
        if (failure.kind() == Failure.Kind.THROTTLED && source.elapsed(slowedAt, POLL.multipliedBy(4))) {
            slowedAt = source.now();
            pace = Math.max(SLOWEST, pace / 2);
        }
    }
}
