package lamplighter.volume;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/**
 * A volume, for the owner that has opened it. A change is confirmed only by an acknowledged head, every object of which is in the
 * bucket or carried in that head.
 *
 * <pre>
 * idle ──somebody waits──▶ cut ──the rest fits in the head──▶ sent ──acknowledged──▶ idle
 *                                                              └──refused──▶ ended, as after close or a lost object
 * </pre>
 *
 * One save is under way at a time, and all who come meanwhile share the next.
 */
public final class Volume implements Version {
    public static final int MOST_OBJECT_BYTES = 4 << 20;

    /** A save waits for uploads until no more than this is left for the head to carry. */
    static final int MOST_CARRIED_BYTES = 1 << 20;

    /** Late enough to stay out of a failover, and to find the last owner's late puts. */
    private static final Duration COLLECT_AFTER = Duration.ofMinutes(1);

    private record Waiter(long changes, Consumer<SaveResult> reply) {}

    /** @param change applied to the draft just before a cut; returns why it was refused, or null */
    private record Order(Supplier<@Nullable String> change, Consumer<SaveResult> reply) {}

    private record Save(Head head, long changes, List<StoredObject> unsent, Set<ObjectId> garbage) {}

    private final VolumeStore store;
    private final VolumeId id;
    private final Scope scope;
    private final Context context;
    private final Context withinLease;
    private final BooleanSupplier leaseRunning;
    private final Draft draft;
    private final Uploads uploads;
    private final Downloads downloads;
    private final List<Waiter> waiters = new ArrayList<>();
    private final List<Order> nextOrders = new ArrayList<>();
    private final List<Consumer<SaveResult>> ordersUnderWay = new ArrayList<>();
    private final List<Runnable> awaitingRoom = new ArrayList<>();

    private Head acknowledged;
    private ETag tag;
    private StoreTime storeTime;
    private LocalTick storeTimeAt;
    private long saved;

    /** While later changes are provisional, how many were saved before them. Otherwise negative. */
    private long provisionalAfter = -1;

    private boolean isConfirming;
    private LongSupplier appsChanges = () -> 0;
    private long appsChangesCut;
    private Duration periodicSnapshotsAfter = Duration.ZERO;

    private boolean saving;
    private @Nullable Save awaitingUploads;
    private boolean collectionPlanned;
    private int collections;
    private @Nullable Contents contents;
    private Consumer<Ending> ended = _ -> {};
    private @Nullable Ending ending;

    Volume(
            VolumeStore store,
            Head opened,
            ConditionalWrite.Landed landed,
            Collection<ObjectId> inBase,
            BooleanSupplier leaseRunning) {
        this.store = store;
        this.leaseRunning = leaseRunning;
        id = store.id();
        scope = new Scope(store.context());
        context = scope.context();
        withinLease = context.taking(new WithinLease(context, leaseRunning));
        acknowledged = opened.carrying(List.of());
        tag = landed.tag();
        storeTime = landed.now();
        storeTimeAt = context.now();
        uploads = new Uploads(context, id, this::uploaded, this::end);
        downloads = new Downloads(context, id, this::excuse);
        draft = new Draft(acknowledged, inBase, this::upload);
        opened.carried().forEach(uploads::put);
        if (opened.opening() > 1) {
            planCollection();
        }
    }

    /**
     * From now on, saves ask the file system for the root. Until then they keep the one that was found.
     *
     * @param onEnd told once, before those who wait, when the volume can be used no further
     */
    public void attach(Contents fileSystem, Consumer<Ending> onEnd) {
        if (contents != null) {
            throw new IllegalStateException("volume " + id + " is in use");
        }
        contents = fileSystem;
        ended = onEnd;
        if (ending != null) {
            onEnd.accept(ending);
        }
    }

    /**
     * From now on, a save that changes the volume first keeps the version before it, if no hourly or daily snapshot is recent. Taken after
     * the change, a snapshot would miss the last work before a long quiet, and have the accident that ends it.
     *
     * @param firstAfter how old the volume must be
     * @param byTheApp counts the changes that are not upkeep
     */
    public void takePeriodicSnapshots(Duration firstAfter, LongSupplier byTheApp) {
        appsChanges = byTheApp;
        periodicSnapshotsAfter = firstAfter;
    }

    /** Makes an object, and starts to upload it. Every head from the next on names it, until it is dropped. */
    public StoredObject add(byte[] content) {
        if (content.length == 0 || content.length > MOST_OBJECT_BYTES) {
            throw new IllegalArgumentException("volume " + id + " takes no object of " + content.length + " bytes");
        }
        return draft.add(content);
    }

    /**
     * As {@link #add}, for an object that no root uses until it has landed. So no save carries it or waits for it. This is for cleaning.
     * Heads and snapshots name it meanwhile, and it may never land. So a reader fetches only what the root uses.
     *
     * @param landed run once the bucket has it, unless it has been deleted or the volume has ended by then
     */
    public StoredObject addInBackground(byte[] content, Runnable landed) {
        StoredObject object = add(content);
        uploads.inBackground(object.id(), landed);
        return object;
    }

    /** Says that no root from the next on will use the object. It is deleted some time after that save. */
    public void drop(ObjectId object) {
        draft.drop(object);
    }

    /**
     * All that has been added and not dropped. After an opening, the file system drops those that its tree does not use, such as
     * the objects of a file that was deleted while open.
     */
    public Set<ObjectId> objects() {
        return draft.objects();
    }

    /** False while too much waits in memory to be uploaded. Writers should then wait. */
    public boolean hasRoom() {
        return uploads.hasRoom();
    }

    /** How much waits in memory to be uploaded. */
    public long unsentBytes() {
        return uploads.unsentBytes();
    }

    /** Runs the task once there is room, or the volume has ended. */
    public void awaitRoom(Runnable task) {
        if (hasRoom() || ending != null) {
            task.run();
        } else {
            awaitingRoom.add(task);
        }
    }

    /** Answers once that many of the file system's {@link Contents#changes} are in the bucket. */
    public void save(long changes, Consumer<SaveResult> reply) {
        if (changes > (contents == null ? 0 : contents.changes())) {
            throw new IllegalArgumentException("volume " + id + " has not had " + changes + " changes");
        }
        if (ending != null) {
            reply.accept(ending);
        } else if (changes <= saved) {
            reply.accept(new SaveResult.Saved(mark()));
        } else {
            waiters.add(new Waiter(changes, reply));
            saveSoon();
        }
    }

    /** How many changes are in the bucket. */
    public long saved() {
        return saved;
    }

    /** How many of those output may tell of, since no opening will take them back. */
    public long confirmed() {
        return provisionalAfter < 0 ? saved : provisionalAfter;
    }

    /**
     * Until {@link #confirm}, each head says that the next opening is to return to that snapshot (rule 30). The caller has taken it in this
     * opening, and the app has changed nothing since. Only in bucket format 5.
     */
    public void beginProvisional(String checkpoint) {
        if (provisionalAfter < 0) {
            provisionalAfter = saved;
            draft.setCheckpoint(checkpoint);
        }
    }

    /** Has the provisional changes stay, by a save. Does nothing, and never answers, if there are none or that has been asked for. */
    public void confirm(Runnable confirmed) {
        if (provisionalAfter >= 0 && !isConfirming) {
            isConfirming = true;
            draft.setCheckpoint(null);
            order(() -> null, result -> {
                if (result instanceof SaveResult.Saved) {
                    provisionalAfter = -1;
                    isConfirming = false;
                    confirmed.run();
                }
            });
        }
    }

    /** That of the last acknowledged head, like {@link #root}, {@link #hot} and {@link #snapshots}. */
    public Mark mark() {
        return acknowledged.mark();
    }

    public Lineage lineage() {
        return acknowledged.lineage();
    }

    @Override
    public byte[] root() {
        return acknowledged.root();
    }

    @Override
    public List<ObjectId> hot() {
        return acknowledged.hot();
    }

    /** Oldest first. */
    public List<Snapshot> snapshots() {
        return acknowledged.snapshots();
    }

    /** A lost object ends the volume. */
    @Override
    public void fetch(ObjectId object, Consumer<FetchResult> reply) {
        StoredObject unsent = uploads.unsent(object);
        if (ending != null) {
            reply.accept(ending);
        } else if (unsent != null) {
            reply.accept(new FetchResult.Fetched(unsent));
        } else {
            downloads.fetch(object, result -> {
                if (result instanceof Ending why) {
                    end(why);
                }
                reply.accept(result);
            });
        }
    }

    /** Saves, and keeps that version. If there is a snapshot of that id already, it stays as it is. */
    public void snapshot(String snapshot, Consumer<SaveResult> reply) {
        order(() -> draft.takeSnapshot(snapshot, now()), reply);
    }

    public void dropSnapshot(String snapshot, Consumer<SaveResult> reply) {
        order(
                () -> {
                    draft.dropSnapshot(snapshot);
                    return null;
                },
                reply);
    }

    /** Stops at once, and saves nothing more. A save that is under way may still land. */
    public void close() {
        end(new Ending.Closed("volume " + id + " was closed"));
    }

    /**
     * Closes at once, and then deletes whatever was still to be deleted. Otherwise an app that is never awake for long would leave
     * garbage at each sleep. The next owner need not wait for this.
     */
    public void closeAndTidy(Runnable tidied) {
        close();
        if (collectionPlanned || collections > 0 || uploads.owesDeletes()) {
            store.collect(_ -> tidied.run());
        } else {
            tidied.run();
        }
    }

    /**
     * Closes at once, and then makes the edit, unless somebody else has opened the volume. So an owner that was paused edits no heir's head.
     * Only the head says how it has ended.
     */
    public void closeAndEdit(VolumeEdit edit, Runnable done) {
        close();
        var leased = new VolumeStore(store.context().taking(new WithinLease(store.context(), leaseRunning)), id);
        leased.read(mark(), read -> {
            if (read instanceof ReadResult.Found(View view) && view.head().token() == acknowledged.token()) {
                leased.edit(view, edit, now(), result -> {
                    if (result instanceof EditResult.Overtaken) {
                        closeAndEdit(edit, done); // By its own last save, perhaps.
                    } else {
                        done.run();
                    }
                });
            } else {
                done.run();
            }
        });
    }

    private void order(Supplier<@Nullable String> change, Consumer<SaveResult> reply) {
        if (ending != null) {
            reply.accept(ending);
        } else {
            nextOrders.add(new Order(change, reply));
            saveSoon();
        }
    }

    /** Never within the caller's own call, in the middle of which the tree may be half changed. */
    private void saveSoon() {
        if (!saving && !(waiters.isEmpty() && nextOrders.isEmpty())) {
            saving = true;
            context.scheduler().execute(() -> {
                if (contents == null) {
                    cut();
                } else {
                    contents.awaitMoment(this::cut);
                }
            });
        }
    }

    private void cut() {
        if (ending != null) {
            return;
        }
        long changes = 0;
        if (contents != null) {
            byte[] root = contents.root();
            keepPeriodically();
            draft.describe(root, contents.hot());
            changes = contents.changes();
        }
        for (Order order : drain(nextOrders)) {
            String refusal = order.change().get();
            ordersUnderWay.add(
                    refusal == null ? order.reply() : _ -> order.reply().accept(new SaveResult.Refused(refusal)));
        }
        Head head = draft.cut(now());
        Set<ObjectId> garbage = draft.takeGarbage();
        List<StoredObject> unsent = uploads.neededBySaves();
        unsent.removeIf(object -> garbage.contains(object.id()));
        awaitingUploads = new Save(head, changes, unsent, garbage);
        sendIfReady();
    }

    private void keepPeriodically() {
        StoreTime now = now();
        long before = appsChangesCut;
        appsChangesCut = appsChanges.getAsLong();
        if (appsChangesCut > before
                && root().length > 0
                && now.since(acknowledged.madeAt()).abs().compareTo(periodicSnapshotsAfter) >= 0) {
            Retention.periodicAt(now, mark(), snapshots()).ifPresent(snapshot -> draft.keepLastCut(snapshot, now));
        }
    }

    private void upload(StoredObject object) {
        if (ending == null) {
            uploads.put(object);
        }
    }

    private void uploaded() {
        sendIfReady();
        offerRoom();
    }

    private void sendIfReady() {
        Save save = awaitingUploads;
        if (save == null || ending != null) {
            return;
        }
        save.unsent().removeIf(object -> uploads.unsent(object.id()) == null);
        if (save.unsent().stream().mapToLong(object -> object.id().length()).sum() > MOST_CARRIED_BYTES) {
            return;
        }
        awaitingUploads = null;
        var write =
                new Write(id.headKey(), tag, save.head().carrying(save.unsent()).encode(id));
        ConditionalWrite.start(withinLease, write, outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed landed -> acknowledge(save, landed);
                case ConditionalWrite.Lost lost -> end(whyRefused(lost.current()));
            }
        });
    }

    private void acknowledge(Save save, ConditionalWrite.Landed landed) {
        if (!save.head().snapshots().containsAll(acknowledged.snapshots())) {
            planCollection();
        }
        acknowledged = save.head();
        tag = landed.tag();
        storeTime = landed.now();
        storeTimeAt = context.now();
        saved = save.changes();
        saving = false;
        save.garbage().forEach(uploads::delete);

        List<Consumer<SaveResult>> replies = drain(ordersUnderWay);
        waiters.stream().filter(waiter -> waiter.changes() <= saved).forEach(waiter -> replies.add(waiter.reply()));
        waiters.removeIf(waiter -> waiter.changes() <= saved);
        saveSoon();
        var result = new SaveResult.Saved(mark());
        replies.forEach(reply -> reply.accept(result));
        offerRoom();
    }

    private Ending whyRefused(GetResult.@Nullable Found current) {
        try {
            Ending why = supersededBy(Head.read(id, current, mark()));
            return why != null ? why : new Ending.StateLost(id.headKey() + " is not as its owner left it");
        } catch (Head.Unreadable e) {
            return e.loss();
        }
    }

    private @Nullable Ending supersededBy(Head present) {
        return present.opening() > acknowledged.opening()
                ? new Ending.Superseded("generation " + present.generation() + " has opened volume " + id)
                : null;
    }

    private @Nullable FetchResult excuse(ObjectId missing, Head present) {
        Ending superseded = supersededBy(present);
        // Its own save raises the opening too, to overtake an upload.
        if (superseded != null && present.token() != acknowledged.token()) {
            return superseded;
        }
        return draft.objects().contains(missing) ? null : new FetchResult.Outdated();
    }

    private void planCollection() {
        if (!collectionPlanned) {
            collectionPlanned = true;
            context.after(context.jitter(COLLECT_AFTER), () -> {
                collectionPlanned = false;
                collections++;
                var collector = new Collector(new VolumeStore(context, id));
                collector.collect(finished -> {
                    collections--;
                    if (!finished) {
                        planCollection();
                    }
                    collector.abandonedAfter(acknowledged.opening()).ifPresent(this::overtake);
                });
            });
        }
    }

    private void overtake(int upload) {
        order(
                () -> {
                    draft.overtake(upload);
                    return null;
                },
                _ -> planCollection());
    }

    private void offerRoom() {
        while (!awaitingRoom.isEmpty() && (hasRoom() || ending != null)) {
            awaitingRoom.removeFirst().run();
        }
    }

    /** By the store's clock, as the last save read it. */
    public StoreTime now() {
        return new StoreTime(
                storeTime.epochMillis() + context.now().since(storeTimeAt).toMillis());
    }

    private void end(Ending why) {
        if (ending != null) {
            return;
        }
        ending = why;
        scope.close();
        ended.accept(why);
        drain(waiters).forEach(waiter -> waiter.reply().accept(why));
        drain(ordersUnderWay).forEach(reply -> reply.accept(why));
        drain(nextOrders).forEach(order -> order.reply().accept(why));
        downloads.end(why);
        offerRoom();
    }

    private static <T> List<T> drain(List<T> list) {
        List<T> all = new ArrayList<>(list);
        list.clear();
        return all;
    }
}
