package lamplighter.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Branch;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.simulator.fleet.AppState;
import org.jspecify.annotations.Nullable;

/** What any binding says of its apps' state. It remembers every page that was ever stored, even if the bucket does not. */
public final class TrueStates {
    /** In place of a count, for a state that is marked as lost. */
    static final long LOST = -1;

    private record Contents(
            Map<AppId, Long> counts,
            Map<AppId, Versions> versions,
            Map<AppId, JobResult> jobs,
            List<Branch> branches) {}

    private final Map<String, Contents> pages = new HashMap<>();

    /** The commit of each app that has any state. */
    public SortedMap<AppId, Long> countsIn(Binding binding) {
        var counts = new TreeMap<AppId, Long>();
        pagesOf(binding).stream()
                .map(pages::get)
                .filter(Objects::nonNull)
                .forEach(page -> counts.putAll(page.counts()));
        counts.putAll(countsOf(binding.state().recent()));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    public Versions versionsIn(Binding binding, AppId app) {
        Versions paged = pagesOf(binding).stream()
                .map(pages::get)
                .filter(page -> page != null && page.versions().containsKey(app))
                .map(page -> requireNonNull(page.versions().get(app)))
                .findAny()
                .orElse(Versions.NONE);
        return binding.state().over(app, SavedState.NONE.with(paged)).versions();
    }

    public @Nullable JobResult jobIn(Binding binding, AppId app) {
        JobResult paged = pagesOf(binding).stream()
                .map(pages::get)
                .map(page -> page == null ? null : page.jobs().get(app))
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
        return binding.state().jobs().getOrDefault(app, paged);
    }

    /** The keys of the pages that it reaches. */
    public List<String> pagesOf(Binding binding) {
        var keys = new ArrayList<String>();
        collect(binding.slot(), binding.state().pages(), keys);
        return keys;
    }

    void stored(String key, StatePage page) {
        var versions = new HashMap<AppId, Versions>();
        page.states().forEach((app, state) -> versions.put(app, state.definitions()));
        versions.values().removeIf(Objects::isNull);
        var jobs = new HashMap<AppId, JobResult>();
        page.states().forEach((app, state) -> jobs.put(app, state.job()));
        pages.put(key, new Contents(countsOf(page.states()), versions, jobs, page.branches()));
    }

    private void collect(int slot, List<Branch> branches, List<String> keys) {
        for (Branch branch : branches) {
            String key = StatePage.prefix(slot) + branch.page();
            keys.add(key);
            Contents page = pages.get(key);
            if (page != null) {
                collect(slot, page.branches(), keys);
            }
        }
    }

    private static Map<AppId, Long> countsOf(Map<AppId, SavedState> states) {
        var counts = new HashMap<AppId, Long>();
        states.forEach((app, state) -> counts.put(app, state.lost() ? LOST : AppState.countIn(state.bytes())));
        return counts;
    }
}
