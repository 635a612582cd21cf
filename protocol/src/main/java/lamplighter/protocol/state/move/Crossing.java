package lamplighter.protocol.state.move;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.CheckedGet;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * The source and the target of a move, as one bucket. A key lives in the target if the target has it, and otherwise in the source.
 *
 * <pre>
 * in the source --{@link Frozen} by a conditional write--> frozen --created in the target--> in the target --written there--> outdated
 * </pre>
 *
 * Whoever finds a frozen key takes the second step, so nobody ever waits for the mover. The first is left to the mover, which paces it,
 * except for beats and busy keys. The target's clock is the one that counts.
 *
 * <p>A frozen version counts, and a key is frozen, only if a {@link MoveCheck} afterwards finds the move under way. Once it is over, a key
 * that the target lacks has been deleted, and the source may hold anything.
 *
 * <p>The roster is frozen first. Every node reads it, so none stays behind in the source once anything has left.
 *
 * <p>No writer hears that the target has a later version until the frozen one is marked as outdated. So a key that the target loses
 * reads as lost, and not as old.
 */
public final class Crossing implements Bucket {
    static final Failure RACED = new Failure(Failure.Kind.UNAVAILABLE, "the object changed as it was moved");

    static final Failure FORGOTTEN = new Failure(
            Failure.Kind.REJECTED, "the bucket that the cluster was moving from has lost it; see docs/moving.md");

    /** After this many writes a key is too busy for the mover, whose own might never get in between. */
    private static final int BUSY = 8;

    private final Scheduler scheduler;
    private final BucketMove move;
    private final Bucket source;
    private final Bucket target;
    private final MoveCheck check;

    /** The keys that are rewritten and were seen in the target. Other writes try the source first. */
    private final Set<String> crossed = new HashSet<>();

    /** The beats that were read frozen. Their readers have the frozen object's own tag, so the source would accept their writes. */
    private final Set<String> frozenBeats = new HashSet<>();

    /** The keys whose frozen versions are known to be marked. */
    private final Set<String> outdated = new HashSet<>();

    /** The keys, but for pages and beats, that this node has tried to write in the target. It may learn of its success by a read. */
    private final Set<String> sentAcross = new HashSet<>();

    private final Map<String, Integer> writes = new HashMap<>();
    private final LocalTick turn;
    private final Runnable whenOver;
    private boolean isFenced;

    /**
     * @param context on the source
     * @param target the part of {@code wholeTarget} under the move's root
     * @param whenOver runs as soon as a call finds the move over, before the call is repeated in the target
     */
    public Crossing(Context context, BucketMove move, Bucket target, Bucket wholeTarget, Runnable whenOver) {
        this.whenOver = whenOver;
        this.scheduler = context.scheduler();
        this.move = move;
        this.source = context.bucket();
        this.target = new Vacancies(context.on(target));
        turn = context.now().plus(Duration.ofMillis(context.random().nextLong(move.spreadMillis() + 1)));
        check = new MoveCheck(move, source, wholeTarget);
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        target.get(key, known, result -> {
            if (result instanceof GetResult.Missing missing) {
                source.get(key, null, isOfNoSlot(key) ? reply : old -> getFromSource(key, known, old, missing, reply));
            } else {
                answerFromTarget(key, result, reply);
            }
        });
    }

    private void answerFromTarget(String key, GetResult result, Consumer<GetResult> reply) {
        if (!(result instanceof Failure) && !isPage(key)) {
            crossed.add(key);
        }
        if (result instanceof GetResult.Found && sentAcross.contains(key) && !outdated.contains(key)) {
            outdate(key, reply::accept, () -> reply.accept(result));
        } else {
            reply.accept(result);
        }
    }

    /** It is only asked of both buckets. Any other absent key takes so many requests that a few errors would fail a test of access. */
    private static boolean isOfNoSlot(String key) {
        return key.equals(Binding.key(Binding.NO_SLOT)) || key.startsWith(StatePage.prefix(Binding.NO_SLOT));
    }

    private static boolean isPage(String key) {
        return key.startsWith(StatePage.PREFIX) || key.startsWith(PageRef.PREFIX);
    }

    /** Whether only the target can have a version of the key that counts. */
    private boolean isVoid(GetResult.Found found) {
        return Frozen.isProbe(found) || Frozen.versionIn(found).isOutdatedIn(move);
    }

    private void getFromSource(
            String key, @Nullable ETag known, GetResult old, GetResult.Missing missing, Consumer<GetResult> reply) {
        isFenced |= key.equals(RosterHead.KEY) && old instanceof GetResult.Found roster && Frozen.isOne(roster.body());
        Runnable answer = () -> ifUnderWay(
                reply::accept,
                () -> reply.accept(
                        old instanceof GetResult.Found found && !isVoid(found)
                                ? show(key, found, known, missing.now())
                                : missing),
                () -> target.get(key, known, reply));
        switch (old) {
            case Failure failure -> reply.accept(failure);
            // After a false 404 from the target, the frozen version would look like a rollback.
            case GetResult.Found found
            when Frozen.isOne(found.body()) ->
                CheckedGet.send(target, key, known, again -> {
                    if (again instanceof GetResult.Missing) {
                        // Whoever froze it may have died, and until it is copied a listing shows a tag that no read
                        // does.
                        if (!key.startsWith(Beat.PREFIX)) {
                            carry(key, _ -> {}, _ -> {}, () -> {});
                        }
                        answer.run();
                    } else {
                        answerFromTarget(key, again, reply);
                    }
                });
            case GetResult.Found found -> reply.accept(show(key, found, known, missing.now()));
            case GetResult.Missing _, GetResult.Unchanged _ -> answer.run();
        }
    }

    private GetResult show(String key, GetResult.Found found, @Nullable ETag known, StoreTime now) {
        if (key.startsWith(Beat.PREFIX) && Frozen.isOne(found.body())) {
            frozenBeats.add(key);
        }
        Frozen version = shownAs(key, found);
        return version.knownAs().equals(known)
                ? new GetResult.Unchanged(now)
                : new GetResult.Found(version.body(), version.knownAs(), move.translate(version.stamp()), now);
    }

    /** A frozen beat has the tag and stamp with which it is listed. Its earlier ones, after those, would say that it was put back. */
    private static Frozen shownAs(String key, GetResult.Found found) {
        Frozen version = Frozen.versionIn(found);
        return key.startsWith(Beat.PREFIX) ? new Frozen(found.tag(), found.modified(), version.body(), null) : version;
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        String key = write.key();
        if (isOfNoSlot(key)) {
            source.put(write, unlessRefused(reply, () -> target.put(write, reply)));
            return;
        }
        Runnable across = () -> putAcross(write, result -> {
            if (result instanceof PutResult.Applied && write.replaces() != null) {
                crossed.add(key);
            }
            if (result instanceof Failure || isPage(key) || outdated.contains(key)) {
                reply.accept(result);
            } else if (key.startsWith(Beat.PREFIX)) { // No lease and no seal can wait for it.
                reply.accept(result);
                outdateAfter(result, key, _ -> {}, () -> {});
            } else {
                outdateAfter(result, key, reply::accept, () -> reply.accept(result));
            }
        });
        if (write.replaces() == null
                || crossed.contains(key)
                || frozenBeats.contains(key)
                || isForItsWriterToTake(key)) {
            across.run();
            return;
        }
        source.put(
                write,
                unlessRefused(
                        result -> reply.accept(
                                result instanceof PutResult.Applied(ETag tag, StoreTime now)
                                        ? new PutResult.Applied(tag, move.translate(now))
                                        : result),
                        across));
    }

    /** A write that was refused may have met an earlier copy of itself, which the caller will read back and count on. */
    private void outdateAfter(PutResult result, String key, Consumer<Failure> failed, Runnable done) {
        if (result instanceof PutResult.Applied || crossed.contains(key)) {
            outdate(key, failed, done);
            return;
        }
        CheckedGet.send(target, key, null, there -> {
            switch (there) {
                case Failure failure -> failed.accept(failure);
                case GetResult.Found _ -> outdate(key, failed, done);
                case GetResult.Missing _, GetResult.Unchanged _ -> done.run();
            }
        });
    }

    private void outdate(String key, Consumer<Failure> failed, Runnable done) {
        Runnable marked = () -> {
            outdated.add(key);
            done.run();
        };
        CheckedGet.send(source, key, null, result -> {
            switch (result) {
                case Failure failure -> failed.accept(failure);
                case GetResult.Found found
                when Frozen.isOne(found.body()) && !isVoid(found) ->
                    putInSource(
                            Frozen.versionIn(found).outdatedIn(move).inSource(move, key, found.tag()), failed, marked);
                default -> marked.run();
            }
        });
    }

    private boolean isForItsWriterToTake(String key) {
        return !scheduler.now().isBefore(turn)
                && (key.startsWith(Beat.PREFIX) || writes.merge(key, 1, Integer::sum) > BUSY);
    }

    private void putAcross(Write write, Consumer<PutResult> reply) {
        if (!isPage(write.key()) && !write.key().startsWith(Beat.PREFIX)) {
            sentAcross.add(write.key());
        }
        Runnable cross = () -> readToFreeze(
                write.key(), reply::accept, found -> putOver(found, write, reply), () -> target.put(write, reply));
        if (write.replaces() == null) {
            cross.run();
        } else {
            target.put(
                    write,
                    unlessRefused(
                            reply,
                            () -> target.get(write.key(), write.replaces(), there -> {
                                switch (there) {
                                    case Failure failure -> reply.accept(failure);
                                    case GetResult.Found _ -> reply.accept(new PutResult.Refused());
                                    case GetResult.Missing _, GetResult.Unchanged _ -> cross.run();
                                }
                            })));
        }
    }

    private void putOver(GetResult.@Nullable Found found, Write write, Consumer<PutResult> reply) {
        String key = write.key();
        Runnable refuse = () -> reply.accept(new PutResult.Refused());
        if (found == null && write.replaces() == null) {
            // The source decides between this create and one by a node that has not heard of the move.
            putInSource(
                    Frozen.newborn(write.body()).inSource(move, key, null),
                    reply::accept,
                    () -> target.put(write, reply));
        } else if (found == null) {
            refuse.run();
        } else if (isVoid(found)) {
            target.put(write, reply);
        } else if (write.replaces() == null) {
            // It may be an earlier copy of this very write, which the caller will read back and count on.
            freeze(key, found, reply::accept, () -> copy(key, found, reply::accept, refuse));
        } else if (Frozen.versionIn(found).knownAs().equals(write.replaces())
                || shownAs(key, found).knownAs().equals(write.replaces())) {
            var first = new Write(key, null, write.body(), write.generation());
            freeze(
                    key,
                    found,
                    reply::accept,
                    () -> target.put(first, unlessRefused(reply, () -> target.put(write, reply))));
        } else {
            refuse.run();
        }
    }

    private static Consumer<PutResult> unlessRefused(Consumer<PutResult> reply, Runnable refused) {
        return result -> {
            if (result instanceof PutResult.Refused) {
                refused.run();
            } else {
                reply.accept(result);
            }
        };
    }

    /** All of both, as one page. The source goes first, so a key that moves meanwhile is seen in the target. */
    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        var entries = new TreeMap<String, ListResult.Entry>();
        listAll(source, prefix, null, entries, reply::accept, _ -> {
            entries.replaceAll(
                    (key, old) -> new ListResult.Entry(key, old.tag(), move.translate(old.modified()), old.size()));
            ListResult.Entry inSource = entries.get(prefix);
            ListResult.Entry home = entries.get(Cluster.KEY);
            listAll(target, prefix, null, entries, reply::accept, now -> {
                entries.compute(Cluster.KEY, (_, _) -> home); // It is read in the source to the end.
                Runnable answer = () -> reply.accept(new ListResult.Page(List.copyOf(entries.values()), null, now));
                if (inSource == null || !inSource.equals(entries.get(prefix))) {
                    answer.run();
                    return;
                }
                // This is how a 404 is checked, and an outdated version must not belie one.
                source.get(prefix, null, old -> {
                    if (old instanceof GetResult.Found found && isVoid(found)) {
                        entries.remove(prefix);
                    }
                    answer.run();
                });
            });
        });
    }

    private static void listAll(
            Bucket bucket,
            String prefix,
            @Nullable String from,
            Map<String, ListResult.Entry> entries,
            Consumer<Failure> failed,
            Consumer<StoreTime> done) {
        bucket.list(prefix, from, result -> {
            switch (result) {
                case Failure failure -> failed.accept(failure);
                case ListResult.Page page -> {
                    page.entries().forEach(entry -> entries.put(entry.key(), entry));
                    if (page.continuation() == null) {
                        done.accept(page.now());
                    } else {
                        listAll(bucket, prefix, page.continuation(), entries, failed, done);
                    }
                }
            }
        });
    }

    /** Deletes nothing, since the frozen version would show through. Only garbage is ever deleted, and it is swept again after the move. */
    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        scheduler.execute(() -> reply.accept(new DeleteResult.Deleted()));
    }

    /**
     * One attempt to take the key into the target.
     *
     * @param carried learns whether the source has ever taken an ordinary write of it, which may name other keys there
     * @param over runs instead if the move is over
     */
    public void carry(String key, Consumer<Failure> failed, Consumer<Boolean> carried, Runnable over) {
        readToFreeze(
                key,
                failed,
                found -> {
                    if (found == null) {
                        confirmMissing(key, failed, () -> carried.accept(false));
                    } else if (isVoid(found)) {
                        carried.accept(Frozen.versionIn(found).tag() != null);
                    } else {
                        boolean written = Frozen.versionIn(found).tag() != null;
                        freeze(key, found, failed, () -> copy(key, found, failed, () -> carried.accept(written)));
                    }
                },
                over);
    }

    /** An edge, which writes the directory, may not write the roster. */
    private void readToFreeze(
            String key, Consumer<Failure> failed, Consumer<GetResult.@Nullable Found> read, Runnable over) {
        readSource(key, failed, found -> {
            Runnable go = () -> read.accept(found);
            boolean needsNoFence = key.equals(RosterHead.KEY)
                    || key.equals(EdgeDirectory.KEY)
                    || (found != null && Frozen.isOne(found.body()));
            ifUnderWay(failed, needsNoFence ? go : () -> fence(failed, go), over);
        });
    }

    /** One attempt to freeze the roster. A source that has the move's record is left for good, whatever has become of the target. */
    public void fence(Consumer<Failure> failed, Runnable done) {
        if (isFenced || crossed.contains(RosterHead.KEY)) {
            done.run();
            return;
        }
        Runnable fenced = () -> {
            isFenced = true;
            done.run();
        };
        readSource(RosterHead.KEY, failed, roster -> {
            if (roster == null) {
                confirmMissing(RosterHead.KEY, failed, fenced);
            } else if (Frozen.isOne(roster.body())) {
                fenced.run();
            } else {
                check.ifRecorded(
                        failed, () -> freeze(RosterHead.KEY, roster, failed, fenced), () -> failed.accept(FORGOTTEN));
            }
        });
    }

    /** As {@link #carry}, for a key that this node created in the source, perhaps after the mover's last listing. */
    void carryOwn(String key, Consumer<Failure> failed, Runnable done) {
        crossed.add(key); // Once the move is over it is not frozen, so the source would not refuse.
        carry(
                key,
                failed,
                _ -> done.run(),
                () -> readSource(key, failed, found -> {
                    if (found == null) {
                        confirmMissing(key, failed, done);
                    } else if (isVoid(found)) {
                        done.run();
                    } else {
                        copy(key, found, failed, done);
                    }
                }));
    }

    MoveCheck check() {
        return check;
    }

    void ifUnderWay(Consumer<Failure> failed, Runnable yes, Runnable no) {
        check.ask(failed, standing -> {
            switch (standing) {
                case UNDER_WAY -> yes.run();
                case OVER -> {
                    whenOver.run();
                    no.run();
                }
                case FORGOTTEN -> failed.accept(FORGOTTEN);
            }
        });
    }

    /** What is read takes the place of the original, so it must not have been garbled on its way. */
    private void readSource(String key, Consumer<Failure> failed, Consumer<GetResult.@Nullable Found> read) {
        source.get(key, null, result -> {
            switch (result) {
                case Failure failure -> failed.accept(failure);
                case GetResult.Missing _, GetResult.Unchanged _ -> read.accept(null);
                case GetResult.Found found when isProvedWhole(key, found) -> read.accept(found);
                case GetResult.Found found ->
                    source.get(key, null, again -> {
                        if (again instanceof GetResult.Found same && Arrays.equals(same.body(), found.body())) {
                            read.accept(same);
                        } else {
                            failed.accept(again instanceof Failure failure ? failure : RACED);
                        }
                    });
            }
        });
    }

    private static boolean isProvedWhole(String key, GetResult.Found found) {
        return VerifiedRead.isAsStored(found) || (key.startsWith(Binding.PREFIX) && Checksum.holds(found.body()));
    }

    /** A key that is listed and gives 404 may be there, or long deleted. Only a create can tell, and the key is then the target's alone. */
    private void confirmMissing(String key, Consumer<Failure> failed, Runnable done) {
        CheckedGet.send(source, key, null, result -> {
            if (result instanceof GetResult.Missing) {
                done.run();
            } else if (result.equals(CheckedGet.belied(key))) {
                putInSource(Frozen.newborn(new byte[0]).inSource(move, key, null), failed, done);
            } else {
                failed.accept(result instanceof Failure failure ? failure : RACED);
            }
        });
    }

    private void freeze(String key, GetResult.Found found, Consumer<Failure> failed, Runnable done) {
        if (Frozen.isOne(found.body())) {
            done.run();
        } else {
            putInSource(Frozen.versionIn(found).inSource(move, key, found.tag()), failed, done);
        }
    }

    private void putInSource(Write write, Consumer<Failure> failed, Runnable done) {
        source.put(write, result -> {
            switch (result) {
                case PutResult.Applied _ -> done.run();
                case PutResult.Refused _ -> failed.accept(RACED);
                case Failure failure -> failed.accept(failure);
            }
        });
    }

    private void copy(String key, GetResult.Found found, Consumer<Failure> failed, Runnable done) {
        target.put(Frozen.versionIn(found).inTarget(key), result -> {
            if (result instanceof Failure failure) {
                failed.accept(failure);
            } else {
                done.run();
            }
        });
    }
}
