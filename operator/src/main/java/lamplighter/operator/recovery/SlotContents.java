package lamplighter.operator.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Branch;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;

/** All of one slot's state, as one version of its binding has it. */
public final class SlotContents {
    /** So many slots' state is in memory at once. */
    public static final int SLOTS_AT_ONCE = 48;

    private static final int PAGES_AT_ONCE = 4;

    private final Context context;
    private final Binding binding;
    private final Map<String, Optional<StatePage>> pages = new HashMap<>();

    private final List<Branch> lostPages = new ArrayList<>();

    private SlotContents(Context context, Binding binding) {
        this.context = context;
        this.binding = binding;
    }

    /** For a binding that nobody is writing. */
    static CompletableFuture<SlotContents> of(Context context, Binding binding) {
        return new SlotContents(context, binding).load(Map.of());
    }

    /** Under a running owner, which deletes the pages that it replaces. A page is lost only if a later binding still names it. */
    public static CompletableFuture<SlotContents> current(Session session, Binding binding) {
        return current(session, binding, Map.of());
    }

    public Binding binding() {
        return binding;
    }

    /** Lost if the page that would hold it cannot be read. */
    public SavedState stateOf(AppId app) {
        return new StateTree(binding, key -> completedFuture(requireNonNull(pages.get(key))))
                .find(app)
                .join();
    }

    /** Every state that can be read, and every mark of a lost one. */
    SortedMap<AppId, SavedState> readable() {
        var states = new TreeMap<AppId, SavedState>();
        pages.values().forEach(page -> page.ifPresent(read -> states.putAll(read.states())));
        Stream.of(
                        states.keySet().stream(),
                        binding.state().recent().keySet().stream(),
                        binding.state().editedApps())
                .flatMap(apps -> apps)
                .toList()
                .forEach(app -> states.put(app, stateOf(app)));
        states.values().removeIf(SavedState::isNone);
        return states;
    }

    List<Branch> lostPages() {
        return lostPages;
    }

    public boolean isWhole() {
        return lostPages.isEmpty();
    }

    private static CompletableFuture<SlotContents> current(
            Session session, Binding binding, Map<String, Optional<StatePage>> earlier) {
        return new SlotContents(session.context(), binding)
                .load(earlier)
                .thenCompose(contents -> contents.pages.entrySet().stream()
                                .allMatch(page -> page.getValue().isPresent() || earlier.containsKey(page.getKey()))
                        ? completedFuture(contents)
                        : session.slots()
                                .read(binding.slot())
                                .thenCompose(later -> current(session, later.binding(), contents.pages)));
    }

    private CompletableFuture<SlotContents> load(Map<String, Optional<StatePage>> known) {
        return load(binding.state().pages(), known).thenApply(_ -> this);
    }

    private CompletableFuture<Void> load(List<Branch> branches, Map<String, Optional<StatePage>> known) {
        return Fanout.each(branches, PAGES_AT_ONCE, branch -> {
            String key = StatePage.prefix(binding.slot()) + branch.page();
            Optional<StatePage> copy = known.getOrDefault(key, Optional.empty());
            return (copy.isPresent()
                            ? completedFuture(copy)
                            : StateTree.Pages.in(context).read(key))
                    .thenCompose(page -> {
                        pages.put(key, page);
                        if (page.isEmpty()) {
                            lostPages.add(branch);
                        }
                        return load(page.map(StatePage::branches).orElse(List.of()), known);
                    });
        });
    }
}
