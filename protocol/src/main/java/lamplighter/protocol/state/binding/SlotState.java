package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/**
 * The part of a slot's state that lies in its binding. It is small however many apps the slot has, so neither a commit nor
 * a claim costs more for the neighbours' state (rule 17), or for any definition.
 *
 * @param recent the latest commits. They hide the state that the pages have for the same apps, even where they are
 *     {@link SavedState#NONE}, and never the definitions.
 * @param pages the root of the {@link StateTree}
 * @param edits to the definitions in the pages, in order. The owner's next write folds them in.
 * @param writtenOff lost pages that count as empty, until that write replaces them
 * @param jobs the latest results of scheduled jobs, until that write folds them in too
 */
public record SlotState(
        SortedMap<AppId, SavedState> recent,
        List<Branch> pages,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<DefinitionEdit> edits,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Branch> writtenOff,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @Format4 SortedMap<AppId, JobResult> jobs) {
    public static final SlotState EMPTY =
            new SlotState(new TreeMap<>(), List.of(), List.of(), List.of(), new TreeMap<>());

    static final int RECENT_BYTES = 8 << 10;

    public SlotState {
        recent = Collections.unmodifiableSortedMap(recent);
        pages = List.copyOf(pages);
        edits = List.copyOf(edits);
        writtenOff = List.copyOf(writtenOff);
        jobs = Collections.unmodifiableSortedMap(jobs);
    }

    /** Null if only a page can tell. */
    public @Nullable SavedState inBinding(AppId app) {
        boolean needsPage = !pages.isEmpty()
                && (!recent.containsKey(app)
                        || pages.get(StateTree.indexOf(app, pages)).defines());
        return needsPage ? null : over(app, SavedState.NONE);
    }

    /** What the app has, given what the pages have for it. */
    public SavedState over(AppId app, SavedState paged) {
        SavedState state = recent.getOrDefault(app, paged);
        String name = state.app().isEmpty() ? paged.app() : state.app();
        Versions versions = paged.versions();
        for (DefinitionEdit edit : edits) {
            if (edit.app().id().equals(app)) {
                versions = edit.applyTo(versions);
                name = name.isEmpty() ? edit.app().name() : name;
            }
        }
        return versions.equals(Versions.NONE)
                ? state.alone()
                : new SavedState(name, state.bytes(), state.lost(), versions, jobs.getOrDefault(app, paged.job()));
    }

    /** With these states, and with the definitions of those that bring any. */
    public SlotState with(Map<AppId, SavedState> changes) {
        var next = new TreeMap<>(recent);
        var nextEdits = new ArrayList<>(edits);
        var nextJobs = new TreeMap<>(jobs);
        changes.forEach((app, state) -> {
            next.put(app, state.alone());
            if (state.job() != null) {
                nextJobs.put(app, state.job());
            }
            Versions versions = state.definitions();
            if (versions != null && (defines() || !versions.equals(Versions.NONE))) {
                nextEdits.removeIf(edit -> edit.app().id().equals(app));
                nextEdits.add(new DefinitionEdit.Replace(new AppRef(app, state.app()), versions));
            }
        });
        if (pages.isEmpty()) {
            next.values().removeIf(SavedState::isNone);
        }
        return new SlotState(next, pages, nextEdits, writtenOff, nextJobs);
    }

    SlotState withJobs(Map<AppId, JobResult> results) {
        var next = new TreeMap<>(jobs);
        next.putAll(results);
        return new SlotState(recent, pages, edits, writtenOff, next);
    }

    /** An app whose page is lost keeps one edit, however often it is changed. */
    public SlotState edited(DefinitionEdit edit) {
        var next = new ArrayList<>(edits);
        for (DefinitionEdit earlier : edits) {
            if (earlier instanceof DefinitionEdit.Replace(AppRef app, Versions versions)
                    && app.id().equals(edit.app().id())) {
                next.set(next.indexOf(earlier), new DefinitionEdit.Replace(edit.app(), edit.applyTo(versions)));
                return new SlotState(recent, pages, next, writtenOff, jobs);
            }
        }
        if (edit instanceof DefinitionEdit.Replace) {
            next.removeIf(earlier -> earlier.app().id().equals(edit.app().id()));
        }
        next.add(edit);
        return new SlotState(recent, pages, next, writtenOff, jobs);
    }

    SlotState writingOff(Branch page) {
        return new SlotState(
                recent,
                pages,
                edits,
                Stream.concat(writtenOff.stream(), Stream.of(page)).toList(),
                jobs);
    }

    /** Whether the binding holds too much, or a page may still hold state that was dropped. */
    public boolean needsFolding() {
        return !edits.isEmpty()
                || !writtenOff.isEmpty()
                || !jobs.isEmpty()
                || sizeOf(recent) > RECENT_BYTES
                || recent.values().stream().anyMatch(SavedState::isNone);
    }

    /** The branches below which an app runs with no visitor. An edit may have made another app do so. */
    public List<Branch> unaskedBranches() {
        return pages.stream().filter(Branch::runsUnasked).toList();
    }

    public Stream<AppId> editedApps() {
        return Stream.concat(edits.stream().map(edit -> edit.app().id()), jobs.keySet().stream())
                .distinct();
    }

    /** Once all that it has of these apps is in the tree with that root. */
    SlotState folded(Set<AppId> apps, List<Branch> root) {
        var left = new TreeMap<>(recent);
        left.keySet().removeAll(apps);
        var jobsLeft = new TreeMap<>(jobs);
        jobsLeft.keySet().removeAll(apps);
        return new SlotState(
                left,
                root,
                edits.stream()
                        .filter(edit -> !apps.contains(edit.app().id()) && !(edit instanceof DefinitionEdit.Finding))
                        .toList(),
                writtenOff.stream().filter(page -> !apps.contains(page.first())).toList(),
                jobsLeft);
    }

    static int sizeOf(Map<AppId, SavedState> states) {
        return states.values().stream().mapToInt(SavedState::storedSize).sum();
    }

    private boolean defines() {
        return !edits.isEmpty() || pages.stream().anyMatch(Branch::defines);
    }
}
