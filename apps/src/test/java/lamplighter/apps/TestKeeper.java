package lamplighter.apps;

import static java.time.Duration.ofMillis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Waits;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import lamplighter.protocol.state.app.VolumeEdit;
import org.jspecify.annotations.Nullable;

/** A keeper whose bucket holds only each volume's mark. Each request takes 50 ms, and longer while the bucket is away. */
final class TestKeeper implements Keeper {
    private static final Duration REQUEST = ofMillis(50);

    final List<Kept> loaded = new ArrayList<>();
    final List<String> requests = new ArrayList<>();
    final Map<String, Long> marks = new HashMap<>();
    boolean isAway;
    boolean takesWriteBacks = true;
    boolean isExpected;
    long bytes;
    int files;
    long memoryBytes;
    long restingBytes = Long.MAX_VALUE;

    private final Scheduler clock;

    TestKeeper(Scheduler clock) {
        this.clock = clock;
    }

    @Override
    public Volume load(AppVolume stored, Listener listener) {
        var kept = new Kept(stored.id(), listener);
        loaded.add(kept);
        kept.request("read", listener::loaded);
        return kept;
    }

    @Override
    public long restingBytes() {
        return restingBytes;
    }

    @Override
    public Volume inherit(int handle, boolean isMounted, Listener listener) {
        loaded.get(handle).listener = listener;
        return loaded.get(handle);
    }

    @Override
    public void expect() {
        isExpected = true;
    }

    long stillOpen() {
        return loaded.stream().filter(kept -> !kept.hasEnded).count();
    }

    final class Kept implements Volume {
        private final String id;
        private Listener listener;
        private long written;
        private long changed;
        private long saved = -1;
        private boolean hasEnded;
        private boolean isHeld;
        private boolean isOpened;
        private int looksUntilSaved;
        private long nextWriteBack;
        private long writtenBack;
        private int stores;
        Waits waits = Waits.NONE;

        /** Whether the last order to save said that more than packets are held. */
        boolean isAwaited;

        private Kept(String id, Listener listener) {
            this.id = id;
            this.listener = listener;
        }

        private void request(String what, Runnable answered) {
            requests.add(what);
            await(answered);
        }

        private void await(Runnable answered) {
            clock.after(REQUEST, () -> {
                if (!hasEnded && isAway) {
                    await(answered);
                } else if (!hasEnded) {
                    answered.run();
                }
            });
        }

        /** Maps a file, and changes that many of its pages. */
        void store(int pages) {
            nextWriteBack = writtenBack + 1;
            stores += pages;
        }

        @Override
        public long nextWriteBack() {
            return nextWriteBack;
        }

        @Override
        public long writtenBack() {
            return writtenBack;
        }

        void write() {
            written += hasEnded ? 0 : 1;
            changed = hasEnded ? changed : written;
        }

        /** No output waits for it. */
        void writeLazily() {
            changed = written + 1;
        }

        @Override
        public long changed() {
            return changed;
        }

        /** A real keeper's counter rises at any instant, and word of that comes later. */
        void landsSaveAtLook(int look) {
            looksUntilSaved = look;
        }

        void mount() {
            clock.execute(() -> listener.mounted());
        }

        void unmount() {
            clock.execute(() -> listener.unmounted(written));
            save(written);
        }

        void end(Cause cause) {
            if (!hasEnded) {
                hasEnded = true;
                written = cause == Cause.CLOSED && saved == written ? written : Long.MAX_VALUE;
                clock.execute(() -> listener.ended(cause, "object 7 is missing"));
            }
        }

        @Override
        public int handle() {
            return loaded.indexOf(this);
        }

        @Override
        public void open(long generation, long floor, @Nullable String incarnation) {
            request("open", () -> {
                if (marks.getOrDefault(id, 0L) < floor) {
                    end(Cause.STATE_LOST);
                } else {
                    isOpened = true;
                    saved = isHeld ? saved : 0;
                    listener.opened(marks.merge(id, 1L, Long::sum), Lineage.NONE);
                }
            });
        }

        @Override
        public void save(long changes) {
            isAwaited = true;
            if (nextWriteBack > 0 && takesWriteBacks) {
                written += stores;
                stores = 0;
                writtenBack = nextWriteBack++;
                clock.execute(() -> listener.saved(marks.get(id)));
            }
            long cut = written;
            if (changes > saved && !isHeld) {
                request("save", () -> {
                    saved = Math.max(saved, cut);
                    listener.saved(marks.merge(id, 1L, Long::sum));
                });
            }
        }

        /** It holds a packet of the run. */
        void holdPacket() {
            listener.wanted(written);
        }

        @Override
        public void saveForPackets(long changes) {
            save(changes);
            isAwaited = false;
        }

        @Override
        public void setHeld(boolean next) {
            isHeld = next;
            saved = isOpened && !hasEnded ? 0 : saved;
        }

        @Override
        public void edit(VolumeEdit edit) {
            request(edit.snapshot(), edit.replaces() ? this::close : () -> listener.edited(edit.snapshot()));
        }

        @Override
        public void measure() {
            clock.execute(() -> listener.counted(files));
            clock.execute(() -> listener.measured(bytes, memoryBytes));
        }

        @Override
        public void close() {
            end(Cause.CLOSED);
        }

        @Override
        public void abandon() {
            end(Cause.CLOSED);
        }

        @Override
        public Waits waits() {
            return waits;
        }

        @Override
        public long written() {
            return written;
        }

        @Override
        public long saved() {
            if (looksUntilSaved > 0 && --looksUntilSaved == 0) {
                saved = written;
                long mark = marks.merge(id, 1L, Long::sum);
                clock.after(REQUEST, () -> listener.saved(mark));
            }
            return saved;
        }

        @Override
        public long mark() {
            return marks.getOrDefault(id, 0L);
        }
    }
}
