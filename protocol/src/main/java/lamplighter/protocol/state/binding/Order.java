package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.roster.Owner;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks of a slot's owner, since it never takes the slot itself (rule 9). It waits in the binding until the
 * owner has carried it out. A release or a claim carries out all that wait, because no run outlives either.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Order.HandOver.class),
    @JsonSubTypes.Type(Order.Restart.class),
    @JsonSubTypes.Type(Order.WriteBack.class),
    @JsonSubTypes.Type(Order.WriteOff.class),
    @JsonSubTypes.Type(Order.Define.class),
    @JsonSubTypes.Type(Order.Deploy.class),
    @JsonSubTypes.Type(Order.Prepare.class),
    @JsonSubTypes.Type(Order.EditVolume.class),
    @JsonSubTypes.Type(Order.RecordVolumeSize.class),
    @JsonSubTypes.Type(Order.Fence.class),
    @JsonSubTypes.Type(Order.Stop.class),
    @JsonSubTypes.Type(Order.Drop.class),
    @JsonSubTypes.Type(Order.Adopt.class)
})
public sealed interface Order {
    /** How long an operator waits for an order: longer than an orphan may take to be rebound. */
    Duration USUAL_LIMIT = Duration.ofSeconds(90);

    /** Edges tell no owner of a change that concerns more slots than this. Its operator touches the roster at once. */
    int MOST_SLOTS_HINTED = 64;

    /** Two orders that ask for the same have equal keys. */
    default Object key() {
        return this;
    }

    /** Whether it ends that app's stay in the slot. */
    default boolean evicts(AppId id) {
        return (this instanceof Stop || this instanceof Drop)
                && ((Fencing) this).app().equals(id);
    }

    /**
     * Hands the slot to its heir, even if that cuts long requests.
     *
     * @param app the one that is to move, or null for all. An owner that finds another app in the slot declines (rule 17).
     */
    record HandOver(@Nullable AppId app) implements Order {}

    /**
     * Ends the app's run. The request is unique, so that one which is asked for during another is not taken for it.
     *
     * @param lull if present, only that is asked for, and the id is no app's. So an owner that does not know of lulls answers at once.
     * @param isRemembered whether the binding is to {@linkplain Binding#restarted keep} the request, for a caller who may repeat it
     */
    record Restart(
            AppId app,
            String request,
            @Nullable Lull lull,
            @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isRemembered)
            implements Order {
        public Restart(AppId app, String request, @Nullable Lull lull) {
            this(app, request, lull, false);
        }

        public Restart(AppId app, String request) {
            this(app, request, null);
        }

        @Override
        public Object key() {
            return new Restart(app, request);
        }
    }

    /**
     * Asks for a quiet moment in an app that is about to leave the slot, since edges hold all its requests from the moment that the
     * catalog says so. It stops nothing and cuts nothing.
     *
     * @param urgent false if the owner is to {@linkplain Binding#declined decline} a move that would cut a request
     */
    record Lull(AppId app, boolean urgent) {}

    /** Puts back, from the owner's copies, the pages of the app's state that the bucket has lost. */
    record WriteBack(AppId app) implements Order {}

    /** Takes a lost page out of the tree, once the binding has all that its apps need. Until then, any app whose id falls in it is lost. */
    record WriteOff(Branch page) implements Order {}

    /**
     * Takes up the app's definition, which has been changed.
     *
     * @param overtakes if not 0, a change waits for that version, and only asks the owner to stop waiting for its image if it is a set's, or to
     *     end its job if that has outlasted the start timeout
     */
    record Define(
            AppId app,
            String request,
            @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) long overtakes) implements Order {
        public Define(AppId app, String request) {
            this(app, request, 0);
        }
    }

    /**
     * Carries out the {@linkplain lamplighter.protocol.state.app.Versions#deploying change} that came with this order. The write that takes it out says how that ended.
     *
     * @param offset the app's, so that it can be started with no visitor
     * @param mayMove whether the owner is to move the app if that version may not run on its box. A {@link Stop} then takes this order out
     *     and leaves the change stored, to be ordered again in the next slot.
     */
    record Deploy(
            AppRef app,
            long offset,
            String request,
            @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean mayMove) implements Order {}

    /**
     * Fetches what that version needs, for an app that is about to join the slot. It starts nothing. Only format 4 has it.
     *
     * @param from the app's owner
     */
    record Prepare(
            AppRef app,
            String request,
            Owner from,
            @Format4 Definition definition,
            @Nullable AppVolume volume) implements Order {}

    /** The answer to a {@link Prepare} that has failed. */
    record Unprepared(String request, String why) {}

    /**
     * Makes the edit, if the owner has that volume open. Otherwise the operator makes it, so only the volume's head says how it has ended.
     * The owner answers only once it has made the edit, or has the volume open no more.
     *
     * @param ask unique, since an answer says only that the volume was not open at some time after that very order was given
     */
    record EditVolume(
            @Format4 AppId app,
            @Format4 String volume,
            @Format4 VolumeEdit edit,
            @Format5 @Nullable String ask) implements Order {}

    /** Follows a restore or an import, which no box may have seen. The owner puts the size in its records of usage. Only format 5 has it. */
    record RecordVolumeSize(
            @Format5 AppRef app,
            @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) long bytes) implements Order {}

    /** An order that a version of the catalog calls for. The box refuses the app's requests that an older one routed. */
    sealed interface Fencing extends Order {
        AppId app();

        long version();

        /** Stands for it in a binding once it has been carried out. It is part of the format. */
        default long digest() {
            String hostnames = this instanceof Fence fence ? String.join(",", fence.hostnames()) : "";
            return Hashes.of(getClass().getSimpleName() + " " + app().text() + " " + version() + " " + hostnames);
        }
    }

    /**
     * Ends the older requests for hostnames that have left the app.
     *
     * @param hostnames empty if there are too many to name, and the owner then finds them in the catalog
     */
    record Fence(AppId app, long version, SortedSet<String> hostnames) implements Fencing {
        public boolean covers(Route route) {
            String wildcard = Hostname.wildcardOver(route.hostname());
            return route.catalog() < version
                    && (hostnames.isEmpty()
                            || hostnames.contains(route.hostname())
                            || (wildcard != null && hostnames.contains(wildcard)));
        }
    }

    /**
     * Stops an app that is leaving the slot, and saves its last commits.
     *
     * @param to the slot that it goes to, if its operator has said
     */
    record Stop(AppId app, long version, @Nullable Integer to) implements Fencing {
        @Override
        public Object key() {
            return new Stop(app, version, null);
        }
    }

    /** Stops the app, and removes its state and its definition. */
    record Drop(AppId app, long version) implements Fencing {}

    /** Gives its state, and any definition that comes with that, to an app that is not running here. */
    record Adopt(
            AppId app,
            long version,
            SavedState state,
            @Nullable FailedStarts failedStarts,
            Suspicion.@Nullable HeldBack heldBack,
            @Format5 @Nullable FullVolume fullVolume)
            implements Fencing {
        /** For state that does not come from another slot. */
        public Adopt(AppId app, long version, SavedState state) {
            this(app, version, state, null, null, null);
        }

        @Override
        public Object key() {
            return List.of(app, version);
        }
    }
}
