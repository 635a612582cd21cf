package lamplighter.simulator.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/** The truth that checkers judge by: what the bucket holds, followed write by write. It asks no node for its opinion. */
public final class BucketHistory implements ObjectTable.Watcher, Observer {
    private final SimulatedFleet fleet;
    private final List<History> readers = new ArrayList<>();
    private final Map<String, IncarnationHistory> lives = new HashMap<>();
    private final Map<Agent, Long> firstBeats = new HashMap<>();
    private final Map<String, Beat> beats = new HashMap<>();
    private final List<@Nullable Binding> bindings = new ArrayList<>();
    private final TrueCatalog catalog;
    private final TrueStates states = new TrueStates();

    /** The apps whose state the bucket has lost, each with whether an operator has accepted that. */
    private final Map<AppId, Boolean> lostStates = new HashMap<>();

    /** For each version of the roster, how many slots had been given an object when it was written. It opens no others. */
    private final Map<ETag, Integer> slotsMadeBefore = new HashMap<>();

    private final BitSet slotsWithLostPages = new BitSet();
    private int slotsMade;
    private Roster roster = Roster.EMPTY;
    private Harm harm = new Harm();
    private boolean damaged;
    private boolean rosterDamaged;
    private boolean recovering;
    private long recoveredAt;

    BucketHistory(SimulatedFleet fleet) {
        this.fleet = fleet;
        this.catalog = new TrueCatalog(fleet);
        fleet.store().whereabouts().knowBoxesBy(box -> roster.boxesThatMayRun().contains(box));
    }

    public void tell(History reader) {
        readers.add(reader);
    }

    public Roster roster() {
        return roster;
    }

    public TrueCatalog catalog() {
        return catalog;
    }

    boolean isBarred(String box) {
        Beat beat = beats.get(Beat.key(box));
        return beat == null || beat.verdict() != null;
    }

    public TrueStates states() {
        return states;
    }

    /** The commit that the slot has for the app, or 0. */
    public long countOf(AppId app, int slot) {
        Binding binding = binding(slot);
        return binding == null ? 0 : states.countsIn(binding).getOrDefault(app, 0L);
    }

    /** What the app's slot has of its definition. */
    public Versions versionsOf(AppRow app) {
        Binding binding = binding(app.slot());
        return binding == null ? Versions.LOST : states.versionsIn(binding, app.id());
    }

    /** Those that are marked as lost, and all in a slot that lacks a page. */
    public List<AppRow> appsWithLostState() {
        var lost = new ArrayList<AppRow>();
        catalog.apps().stream().collect(Collectors.groupingBy(AppRow::slot)).forEach((slot, apps) -> {
            Binding binding = binding(slot);
            if (binding != null) {
                boolean isWhole = states.pagesOf(binding).stream().allMatch(this::isWholePage);
                Map<AppId, Long> counts = states.countsIn(binding);
                apps.stream()
                        .filter(app -> !isWhole
                                || counts.getOrDefault(app.id(), 0L) == TrueStates.LOST
                                || versionsOf(app).status() == Versions.Status.LOST)
                        .forEach(lost::add);
            }
        });
        return lost;
    }

    private boolean isWholePage(String key) {
        StoredObject page = fleet.store().table().peek(key);
        return page != null && StatePage.isWhole(key, page.body());
    }

    boolean hasLostState(AppId app) {
        return lostStates.containsKey(app);
    }

    boolean hasLostAPage(int slot) {
        return slotsWithLostPages.get(slot);
    }

    boolean isLossAccepted(AppId app) {
        return lostStates.getOrDefault(app, false);
    }

    public @Nullable IncarnationHistory life(@Nullable String incarnation) {
        return lives.get(incarnation);
    }

    /** When the agent became a live box; in the future if it is still waiting for its name. */
    long firstBeatOf(Agent agent) {
        return firstBeats.getOrDefault(agent, Long.MAX_VALUE / 2);
    }

    public @Nullable Binding binding(int slot) {
        return slot < bindings.size() ? bindings.get(slot) : null;
    }

    /** The incarnation that the slot's binding names, dead or alive. */
    public @Nullable IncarnationHistory owner(int slot) {
        Binding binding = binding(slot);
        return binding == null ? null : ownerIn(binding);
    }

    public @Nullable IncarnationHistory ownerIn(Binding binding) {
        return binding.owner() == null ? null : life(binding.owner().incarnation());
    }

    /** From any damage until {@code recover} has succeeded. */
    public boolean isDamaged() {
        return damaged;
    }

    Harm harm() {
        return harm;
    }

    /** Since when nothing has excused the fleet from serving; in the future while something does. */
    long soundSince() {
        return damaged || recovering ? Long.MAX_VALUE / 2 : recoveredAt;
    }

    @Override
    public void recovering(boolean done) {
        recovering = !done;
        if (done) {
            recoveredAt = fleet.world().now();
            damaged = false;
            Harm mended = harm;
            harm = new Harm();
            catalog.reread();
            readers.forEach(reader -> reader.recovered(mended));
            lostStates
                    .keySet()
                    .retainAll(appsWithLostState().stream().map(AppRow::id).collect(Collectors.toSet()));
        }
    }

    @Override
    public void acceptingLosses() {
        lostStates.replaceAll((_, _) -> true);
    }

    @Override
    public void written(Uplink writer, String key, @Nullable StoredObject before, @Nullable StoredObject after) {
        if (key.startsWith(Beat.PREFIX)) {
            beatWritten(
                    writer,
                    key,
                    after == null ? null : Beat.decode(after.body()).orElseThrow());
        } else if (key.startsWith(Binding.PREFIX) && before == null && after != null) {
            if (Binding.decode(slotOf(key), after.body()).isPresent()) {
                throw new IllegalStateException(key + " was created as a binding, so a late copy could hide its loss");
            }
        } else if (key.startsWith(Binding.PREFIX)) {
            int slot = slotOf(key);
            bindingWritten(
                    writer,
                    slot,
                    after == null ? null : Binding.decode(slot, after.body()).orElseThrow());
        } else if (key.equals(RosterHead.KEY)) {
            slotsMadeBefore.put(requireNonNull(after).tag(), slotsMade);
            rosterWritten(fleet.decoder().decode(after.body(), RosterHead.class).orElseThrow());
        } else if (key.equals(CatalogHead.KEY) && !harm.toCatalog()) {
            Map<String, List<Row>> earlier = catalog.catchUp();
            readers.forEach(reader -> reader.catalogWritten(writer, earlier));
        } else if (key.equals(CatalogHead.KEY)) {
            TrueCatalog.stored(fleet)
                    .filter(TrueCatalog::isAsRebuilt)
                    .ifPresent(rebuilt -> readers.forEach(reader -> reader.rebuilt(rebuilt)));
        } else if (key.startsWith(StatePage.PREFIX)) {
            pageWritten(writer, key, after);
        }
    }

    private void pageWritten(Uplink writer, String key, @Nullable StoredObject after) {
        if (after == null) {
            fleet.world().counters().add(Milestone.STATE_PAGE_SWEPT);
            readers.forEach(reader -> reader.pageDeleted(writer, slotOfPage(key), key));
        } else {
            StatePage page = StatePage.decode(key, after.body()).orElseThrow();
            fleet.world()
                    .counters()
                    .add(page.branches().isEmpty() ? Milestone.STATE_PAGE_STORED : Milestone.INNER_PAGE_STORED);
            states.stored(key, page);
        }
    }

    @Override
    public void damaged(String key, @Nullable StoredObject after) {
        byte[] body = after == null ? new byte[0] : after.body();
        if (key.startsWith(Beat.PREFIX) && Beat.decode(body).isEmpty()) {
            beatLost(key);
        } else if (!key.startsWith(StatePage.PREFIX) && !key.startsWith(AppVolume.KEYS)) {
            damaged = true;
        }
        if (key.startsWith(Beat.PREFIX)) {
            if (beats.compute(key, (_, _) -> Beat.decode(body).orElse(null)) != null) {
                harm.strikeBeats();
            }
        } else if (key.startsWith(Binding.PREFIX)) {
            Binding left = Binding.decode(slotOf(key), body).orElse(null);
            harm.strikeSlot(slotOf(key), left != null);
            noteLostStates(slotOf(key));
            setBinding(slotOf(key), left);
        } else if (key.startsWith(StatePage.PREFIX)) {
            slotsWithLostPages.set(slotOfPage(key));
            noteLostStates(slotOfPage(key));
        } else if (key.equals(RosterHead.KEY)) {
            harm.strikeRoster();
            takeBackSlotsFrom(after == null ? slotsMade : slotsMadeBefore.getOrDefault(after.tag(), slotsMade));
            rosterDamaged = true;
        } else if (key.equals(CatalogHead.KEY) || key.startsWith(PageRef.PREFIX)) {
            harm.strikeCatalog();
        }
        readers.forEach(reader -> reader.damaged(key));
    }

    /** An old disk is from before these slots were opened. Nothing shows that their bindings are missing, unless its catalog has apps in them. */
    private void takeBackSlotsFrom(int first) {
        Set<Integer> named = TrueCatalog.stored(fleet).stream()
                .flatMap(left -> left.apps().stream())
                .map(AppRow::slot)
                .collect(Collectors.toSet());
        IntStream.range(first, slotsMade)
                .filter(slot -> binding(slot) == null && !named.contains(slot))
                .forEach(slot -> harm.strikeSlot(slot, true));
        slotsMade = first;
    }

    private void noteLostStates(int slot) {
        Binding binding = binding(slot);
        if (binding != null) {
            states.countsIn(binding)
                    .keySet()
                    .forEach(app -> lostStates.merge(app, fleet.operator().isAcceptingLosses(), Boolean::logicalOr));
        }
    }

    /** The fleet must mend a lost beat by itself. */
    private void beatLost(String key) {
        Beat lost = beats.get(key);
        Member member = roster.named(key.substring(Beat.PREFIX.length()));
        IncarnationHistory listed = member == null ? null : life(member.incarnation());
        Stream.of(listed, lost == null ? null : life(lost.incarnation()))
                .filter(Objects::nonNull)
                .forEach(life -> life.loseBeat(fleet.world().now()));

        readers.forEach(reader -> reader.beatLost(lost));
    }

    private void bindingWritten(Uplink writer, int slot, @Nullable Binding after) {
        Binding before = binding(slot);
        slotsMade = Math.max(slotsMade, slot + 1);
        if (before != null && after != null) {
            if (after.fences().all() > before.fences().all()
                    && !after.fences().apps().isEmpty()) {
                fleet.world().counters().add(Milestone.FENCES_FOLDED);
            }
            readers.forEach(reader -> reader.bindingWritten(writer, before, after));
        } else if (before != null) {
            readers.forEach(reader -> reader.bindingDeleted(writer, before));
        } else if (after != null) {
            readers.forEach(reader -> reader.bindingCreated(writer, after));
        }
        setBinding(slot, after);
    }

    private void beatWritten(Uplink writer, String key, @Nullable Beat after) {
        Beat before = after == null ? beats.remove(key) : beats.put(key, after);
        IncarnationHistory life = after == null ? null : lives.get(after.incarnation());
        if (after != null && life != null && after.isSealed() && !life.isSealed()) {
            life.setUnconfirmed(after.witnesses() != null);
        }
        readers.forEach(reader -> reader.beatWritten(writer, before, after));
        if (after == null) {
            IncarnationHistory hit = before == null || before.isSealed() ? null : lives.get(before.incarnation());
            if (hit != null && !fleet.spec().quirks().contains(StoreQuirk.DELETES_BLINDLY)) {
                throw new Violation(
                        BeatingBoxLives.class,
                        "%s deleted the beat of %s, which was not sealed".formatted(writer, hit));
            } else if (hit != null) {
                // A late delete has taken what told its lease. Its deadlines still run.
                hit.loseBeat(hit.silentSince());
            }
            return;
        }
        long now = fleet.world().now();
        if (life == null && after.verdict() == null) {
            firstBeats.putIfAbsent(fleet.agentWithKey(after.profile().key()), now);
            lives.put(
                    after.incarnation(),
                    new IncarnationHistory(fleet.agentWithKey(after.profile().key()), after, now));
        } else if (life != null && after.isSealed()) {
            life.seal(writer != life.agent().machine().uplink());
        } else if (life != null && after.verdict() == null) {
            life.beat(after, now);
        }
    }

    private void rosterWritten(RosterHead head) {
        boolean fresh = roster.epoch() == 0 || head.floor() > roster.floor();
        if (fresh || (!rosterDamaged && head.epoch() != roster.epoch())) {
            List<RosterHead.Step> steps = head.steps();
            int news = fresh ? steps.size() : (int) (head.epoch() - roster.epoch());
            Roster after = fresh ? Roster.EMPTY : roster;
            if (fresh) { // A recovery says that every rider has stopped, and is held to that.
                lives.values().forEach(life -> life.setUnconfirmed(false));
            }
            for (RosterHead.Step step : steps.subList(steps.size() - news, steps.size())) {
                after = after.next(step.change());
                // Read from the change, since the roster forgets an old departure in the write that confirms it.
                for (Departure gone : requireNonNullElse(step.change().left(), List.<Departure>of())) {
                    IncarnationHistory life = lives.get(gone.incarnation());
                    if (life != null && gone.mayRideOn() == null) {
                        life.setUnconfirmed(false);
                    }
                }
            }
            for (Departure gone : after.departures()) {
                IncarnationHistory life = lives.get(gone.incarnation());
                if (life != null && gone.mayRideOn() != null && !life.isSealed()) { // A twin took its lost beat's name.
                    life.setUnconfirmed(true);
                }
            }
            for (History reader : readers) {
                reader.rosterWritten(roster, after);
            }
            roster = after;
            rosterDamaged = false;
        }
    }

    private void setBinding(int slot, @Nullable Binding binding) {
        while (bindings.size() <= slot) {
            bindings.add(null);
        }
        bindings.set(slot, binding);
    }

    private static int slotOfPage(String key) {
        return Integer.parseInt(key, StatePage.PREFIX.length(), key.lastIndexOf('/'), 10);
    }

    private static int slotOf(String key) {
        return Integer.parseInt(key, Binding.PREFIX.length(), key.length(), 10);
    }
}
