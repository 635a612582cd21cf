package lamplighter.simulator.check;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.app.VolumeKeys;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * A definition changes only as a command asked, from the version before it, so no change is lost and a failed deploy changes
 * nothing. A version has one digest, which every run of it has. A command is confirmed only once its version is stored. From then on no
 * run starts with an older version, and after a deploy none goes on. Only if a start of the newer one has failed, or its image is missing, may the last that served
 * run instead.
 */
final class DefinitionsHold extends Checker {
    /** The fallback may have to wait for the last run's end, for its own image and for room. */
    private static final Duration UNFETCHED_FOR = Duration.ofSeconds(90);

    private record Stored(Definition definition, long until) {}

    private record OnBox(AppId app, Machine box) {}

    /** What one app has been. */
    private static final class Lineage {
        final List<Stored> earlier = new ArrayList<>();

        Definition current = Definition.NONE;
        Definition confirmed = Definition.NONE;
        int slot;
        boolean mayBeLost;
        boolean lossAccepted;

        /** The newest version that is stored as having served. */
        long lastServed;

        /** That version, and those that were stored after it. */
        List<Definition> from(Definition first) {
            return Stream.concat(earlier.stream().map(Stored::definition), Stream.of(current))
                    .filter(one -> one.version() >= first.version())
                    .toList();
        }
    }

    private final Map<String, List<DefinitionCommand>> asked = new LinkedHashMap<>();
    private final Map<AppId, Lineage> lineages = new HashMap<>();
    private final Map<AppId, List<Definition>> neverReady = new HashMap<>();

    /** That says nothing against a version, so it excuses a fallback on no other box, and only for {@link #UNFETCHED_FOR}. */
    private final Map<OnBox, List<Stored>> unfetched = new HashMap<>();

    /** For each app, what concerns a run of every version that has had one, and could have served. */
    private final Map<AppId, Set<Map<String, String>>> tried = new HashMap<>();

    private final Set<Map<String, String>> everStored = new HashSet<>(Set.of(Map.of()));
    private final ConstraintsHold constraints;

    DefinitionsHold(SimulatedFleet fleet, BucketHistory history, ConstraintsHold constraints) {
        super(fleet, history);
        this.constraints = constraints;
    }

    @Override
    public void asked(DefinitionCommand command) {
        asked.computeIfAbsent(command.app(), _ -> new ArrayList<>()).add(command);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        for (String name : asked.keySet()) {
            AppRow app = history.catalog().app(name);
            if (app != null && app.slot() == after.slot()) {
                follow(writer, app, after);
            }
        }
    }

    @Override
    public void neverReady(RunTenure run) {
        neverReady.computeIfAbsent(run.app().id(), _ -> new ArrayList<>()).add(run.definition());
    }

    @Override
    public void couldNotFetch(Agent agent, AppRef app, Definition version) {
        unfetched
                .computeIfAbsent(new OnBox(app.id(), agent.machine()), _ -> new ArrayList<>())
                .add(new Stored(version, now() + UNFETCHED_FOR.toNanos()));
    }

    @Override
    public void catalogWritten(Uplink writer, Map<String, List<Row>> before) {
        before.forEach((name, rows) -> {
            AppRow was = AppRow.among(rows);
            AppRow app = history.catalog().app(name);
            Binding binding = app == null ? null : history.binding(app.slot());
            boolean isAnother = app == null || was == null || !was.id().equals(app.id());
            if (was != null && was.isDeleting() && isAnother) {
                lineages.remove(
                        was.id()); // A catalog that goes back may bring the row back, but what was deleted stays so.
            }
            if (app != null && isAnother) {
                lineages.remove(app.id());
            } else if (app != null && asked.containsKey(name) && binding != null) {
                follow(writer, app, binding);
            }
        });
    }

    @Override
    public void damaged(String key) {
        lineages.values()
                .forEach(lineage -> lineage.mayBeLost |=
                        key.equals(Binding.key(lineage.slot)) || key.startsWith(StatePage.prefix(lineage.slot)));
    }

    @Override
    public void acceptingLosses() {
        lineages.values().forEach(lineage -> lineage.lossAccepted |= lineage.mayBeLost);
    }

    @Override
    public void recovered(Harm mended) {
        for (AppRow app : history.catalog().apps()) {
            Versions kept = history.versionsOf(app);
            Lineage lineage = lineages.get(app.id());
            // Once the binding is lost, only the catalog says that the app had a definition.
            boolean isUntraceable = lineage != null && lineage.mayBeLost && mended.toCatalog() && !app.defined();
            if (lineage == null || isUntraceable || isRestoring() || mended.tookBack(lineage.slot)) {
                lineage = new Lineage();
                lineage.mayBeLost = !kept.mayRun();
                lineages.put(app.id(), lineage);
            } else if (kept.mayRun() && !isGivenUp(lineage) && kept.current().version() < lineage.confirmed.version()) {
                throw broken(
                        "the recovery left %s with %s, but %s was confirmed".formatted(app, kept, lineage.confirmed));
            }
            lineage.slot = app.slot();
            advance(lineage, kept);
        }
    }

    @Override
    public void defined(DefinitionCommand command, AppRef app, long givenAt) {
        Lineage lineage = lineages.get(app.id());
        AppRow row = history.catalog().app(app.id());
        if (history.soundSince() > givenAt || row == null || row.isDeleting() || asksForNothing(command)) {
            return;

        } else if (lineage == null) {
            throw broken("'%s' was confirmed, and nothing was written".formatted(command));
        } else if (lineage.mayBeLost) {
            return;
        }
        advance(lineage, history.versionsOf(row));
        Definition version = lineage.earlier.stream()
                .filter(stored -> stored.until >= givenAt && hasKeysOf(command, stored.definition))
                .map(Stored::definition)
                .min(Comparator.comparingLong(Definition::version))
                .orElse(lineage.current);
        if (!hasKeysOf(command, version)) {
            throw broken("'%s' was confirmed, but the app has %s".formatted(command, version));
        }
        lineage.confirmed = version.version() > lineage.confirmed.version() ? version : lineage.confirmed;
        for (BoxMachine box : fleet.boxes()) {
            for (RunTenure run : box.agent().apps().awake()) {
                if (run.app().equals(app)
                        && run.definition().version() < version.version()
                        && box.agent().apps().isExecuting(run)
                        && !isDeceived(box.agent())) {
                    constraints.check(box.agent(), run, lineage.from(version));
                    if (command.verb() == Verb.DEPLOY) {
                        throw broken(
                                "'%s' was confirmed, and %s still runs %s".formatted(command, box, run.definition()));
                    }
                }
            }
        }
    }

    @Override
    public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
        Definition definition = run.definition();
        if (Release.of(definition).starts()) {
            tried.computeIfAbsent(run.app().id(), _ -> new HashSet<>()).add(ofTheRun(definition.keys()));
        }
        Lineage lineage = lineages.get(run.app().id());
        int slot = run.slot().slot();
        Harm harm = history.harm();
        if (lineage == null
                || isDeceived(agent)
                || isRestoring()
                || isGivenUp(lineage)
                || harm.tookBack(slot)
                || harm.tookBack(lineage.slot)
                || (harm.toCatalog() && slot != lineage.slot)) {
            return;
        } else if (definition.version() < lineage.confirmed.version() && !isFallback(lineage, agent, run)) {
            throw broken("%s started %s with %s, but %s was confirmed"
                    .formatted(agent.machine(), run.app(), definition, lineage.confirmed));
        }
        // Other apps have no images, so nothing is fetched for them.
        if (fleet.spec().realApps() && definition.lacksDigest()) {
            throw broken("%s started %s with %s".formatted(agent.machine(), run.app(), definition));
        } else if (definition.version() == lineage.current.version()
                && !lineage.mayBeLost
                && !definition.lacksDigest()
                && !Objects.equals(
                        definition.digest(), storedDigest(lineage, run.app().id()))) {
            throw broken("%s started %s with %s, but the bucket has %s"
                    .formatted(agent.machine(), run.app(), definition, lineage.current));
        }
    }

    /** A lineage stands still during a recovery, and a box that has yet to hear of the halt may store a first digest then. */
    private @Nullable String storedDigest(Lineage lineage, AppId id) {
        AppRow app = history.catalog().app(id);
        if (app == null || !lineage.current.lacksDigest()) {
            return lineage.current.digest();
        }
        Definition stored = history.versionsOf(app).current();
        return stored.version() == lineage.current.version() ? stored.digest() : null;
    }

    private boolean isFallback(Lineage lineage, Agent agent, RunTenure run) {
        var failed = new ArrayList<>(neverReady.getOrDefault(run.app().id(), List.of()));
        unfetched.getOrDefault(new OnBox(run.app().id(), agent.machine()), List.of()).stream()
                .filter(one -> one.until() >= now())
                .forEach(one -> failed.add(one.definition()));
        return run.definition().version() >= lineage.lastServed
                && lineage.from(lineage.confirmed).stream()
                        .anyMatch(wanted -> Release.of(wanted) == Release.MISSING
                                || failed.stream().anyMatch(wanted::startsAs));
    }

    /** An app with no definition is taken to have served without one. */
    private boolean mayHaveServed(AppRow app, Definition definition) {
        Map<String, String> keys = ofTheRun(definition.keys());
        return keys.isEmpty() || tried.getOrDefault(app.id(), Set.of()).contains(keys);
    }

    private static Map<String, String> ofTheRun(Map<String, String> keys) {
        return Maps.filterKeys(keys, key -> !DefinitionKeys.holdsAtOnce(key));
    }

    private void follow(Uplink writer, AppRow app, Binding binding) {
        if (app.isDeleting() || history.soundSince() > now()) {
            return;
        }
        Lineage lineage = lineages.computeIfAbsent(app.id(), _ -> new Lineage());
        lineage.slot = app.slot();
        Versions versions = history.states().versionsIn(binding, app.id());
        Definition last = lineage.current;
        Definition next = versions.current();
        if (!lineage.mayBeLost
                && (next.version() != last.version() || !next.keys().equals(last.keys()))) {
            List<Definition> bases = List.of(last);
            // An edge may make several changes in one write.
            for (Versions.Outcome outcome : versions.log()) {
                if (outcome.ending() == Versions.Ending.APPLIED
                        && outcome.version() > last.version()
                        && outcome.version() < next.version()) {
                    bases = successors(app, bases, outcome.version());
                    bases.forEach(between -> lineage.earlier.add(new Stored(between, now())));
                    bases.forEach(between -> everStored.add(between.keys()));
                }
            }
            if (next.version() <= last.version()
                    || !(successors(app, bases, next.version()).contains(next.pinnedTo(null))
                            || isRollback(app, bases, next))) {
                throw broken(
                        "%s took %s from %s to %s, which nobody asked for".formatted(writer, app.name(), last, next));
            }
        }
        if (!lineage.mayBeLost) {
            checkDigest(writer, app, lineage, next);
        }
        advance(lineage, versions);
    }

    /** Without its digest. Only a set may leave the folders provisional, or unread if it names a build. */
    private static Stream<Definition> asAsked(Verb verb, Definition version) {
        boolean isUnread = verb == Verb.SET && version.image().orElse("").contains("@sha256:");
        return (verb == Verb.SET ? Stream.of(false, true) : Stream.of(false))
                .map((isUnread ? version.withFoldersUnread() : version).pinnedTo(null)::withFoldersProvisional);
    }

    /** Only a new app may lack one, and then the versions that inherit its image. */
    private void checkDigest(Uplink writer, AppRow app, Lineage lineage, Definition next) {
        Definition last = lineage.current;
        boolean isWrong = next.version() == last.version()
                ? last.digest() != null && !last.digest().equals(next.digest())
                : next.lacksDigest()
                        && !app.isBeingCreated()
                        && lineage.from(Definition.NONE).stream()
                                .noneMatch(
                                        one -> one.lacksDigest() && one.image().equals(next.image()));
        if (isWrong) {
            throw broken("%s took %s from %s to %s, with a wrong digest".formatted(writer, app.name(), last, next));
        }
    }

    /** What one more of the commands so far could make of any of these. A deploy needs a release that starts, or a job that succeeds. */
    private List<Definition> successors(AppRow app, List<Definition> bases, long version) {
        var possible = new LinkedHashSet<Definition>();
        for (DefinitionCommand command : asked.getOrDefault(app.name(), List.of())) {
            bases.stream()
                    .flatMap(base -> asAsked(command.verb(), base.with(version, command.keys())))
                    .filter(next -> command.verb() != Verb.ROLLBACK
                            && (command.verb() != Verb.DEPLOY
                                    || Release.of(next).starts()
                                    || (Release.of(next) == Release.JOB
                                            && next.schedule().isPresent())))
                    .forEach(possible::add);
        }
        return List.copyOf(possible);
    }

    /** A rollback takes an earlier version's keys, but leaves those of the volume as they are. */
    private boolean isRollback(AppRow app, List<Definition> bases, Definition next) {
        Predicate<String> ofVolume = Set.of(VolumeKeys.FOLDERS, VolumeKeys.SIZE, VolumeKeys.LAZY)::contains;
        BiPredicate<Map<String, String>, Predicate<String>> agreesOn =
                (keys, which) -> Maps.filterKeys(keys, which::test).equals(Maps.filterKeys(next.keys(), which::test));
        boolean hasTheRightKeys = bases.stream().anyMatch(base -> agreesOn.test(base.keys(), ofVolume))
                && everStored.stream().anyMatch(keys -> agreesOn.test(keys, ofVolume.negate()));
        return mayHaveServed(app, next)
                && (hasTheRightKeys || history.soundSince() > 0)
                && asked.getOrDefault(app.name(), List.of()).stream()
                        .anyMatch(command -> command.verb() == Verb.ROLLBACK);
    }

    private void advance(Lineage lineage, Versions versions) {
        lineage.lastServed =
                versions.kept().stream().findFirst().orElse(Definition.NONE).version();
        everStored.add(versions.current().keys());
        if (!versions.current().equals(lineage.current)) {
            lineage.earlier.add(new Stored(lineage.current, now()));
            lineage.current = versions.current();
        }
    }

    private boolean isGivenUp(Lineage lineage) {
        return lineage.lossAccepted || (lineage.mayBeLost && fleet.operator().isAcceptingLosses());
    }

    private boolean isRestoring() {
        return fleet.operator().beingRestored() != null;
    }

    private static boolean asksForNothing(DefinitionCommand command) {
        return command.verb() == Verb.ROLLBACK
                || (command.verb() == Verb.CREATE && hasKeysOf(command, Definition.NONE));
    }

    private static boolean hasKeysOf(DefinitionCommand command, Definition definition) {
        return definition.with(0, command.keys()).keys().equals(definition.keys());
    }
}
