package lamplighter.edge.logs;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.routing.Router;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputLine.Kind;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.link.PastStays;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** Boxes that one app moves among. Each gives three lines at a time. */
public final class FakeBoxes implements LogSources {
    static final AppRow APP = new AppRow("shop", new AppId("a".repeat(32)), 7, 0, AppRow.Status.LIVE, null, 1);

    private static final int PAGE = 3;

    final FormerBoxes former = new FormerBoxes();
    final Set<String> dead = new HashSet<>();

    /** These never answer. */
    final Set<String> silent = new HashSet<>();

    long version = 1;
    AppRow row = APP;

    private final Map<String, List<OutputLine>> kept = new HashMap<>();
    private volatile @Nullable String owner;
    private long generation;
    private long position;
    private long slotsLag;

    void claim(String box) {
        generation++;
        owner = box;
    }

    /** The app's generation goes on rising, and that of its new slot may be any. */
    void changeSlot(int slot, long slotsGeneration) {
        long began = row.version() + 1;
        var move = new AppRow.Move(slot, began, began, new StoreTime(0));
        row = new AppRow(APP.name(), APP.id(), slot, 0, AppRow.Status.LIVE, move, began);
        slotsLag = generation - slotsGeneration;
    }

    void write(Kind kind, String text) {
        kept.computeIfAbsent(owner, _ -> new ArrayList<>())
                .add(new OutputLine(kind, 0, generation, ++position, version, text));
    }

    /** A whole run. */
    void run(String... lines) {
        write(Kind.START, "start");
        List.of(lines).forEach(line -> write(Kind.STDOUT, line));
        write(Kind.END, "end");
    }

    void handTo(String box) {
        write(Kind.LEFT, "left");
        former.add(owner, List.of(new PastStays.Stay(APP.id(), generation)), _ -> true);
        claim(box);
    }

    void forgetLines() {
        kept.remove(owner);
    }

    void loseOwner() {
        dead.add(owner);
        owner = null;
    }

    @Override
    public @Nullable AppRow app(String name) {
        return name.equals(APP.name()) ? row : null;
    }

    @Override
    public Router.@Nullable Holder holder(int slot) {
        String box = owner;
        return box == null
                ? null
                : new Router.Holder(
                        new Member(1, "i", 1, new Profile(box, "p", "h:1", "k", 1, "v"), BoxState.SERVING),
                        generation - slotsLag);
    }

    @Override
    public CompletableFuture<OutputPage> ask(String box, OutputQuery query) {
        if (dead.contains(box)) {
            return CompletableFuture.failedFuture(new IOException("box " + box + " cannot be reached"));
        } else if (silent.contains(box)) {
            claim("heir");
            return new CompletableFuture<>();
        }
        List<OutputLine> wanted = kept.getOrDefault(box, List.of()).stream()
                .filter(line -> query.wants(line.generation(), line.position()))
                .toList();
        boolean resumes = kept.getOrDefault(box, List.of()).stream()
                .anyMatch(line -> query.names(line.generation(), line.position()));
        return CompletableFuture.completedFuture(new OutputPage(
                wanted.subList(0, Math.min(PAGE, wanted.size())), resumes, false, wanted.size() > PAGE, null));
    }
}
