package lamplighter.protocol.agent.slots;

import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Owner;

/**
 * Says that this box expects to take over an app that was awake on another. All of it is a hint (rule 13): the owner may still run
 * the app and commit, and may keep it.
 *
 * @param planned whether the owner is to hand the app over, and serves it until then. Otherwise the owner is silent, or sealed.
 * @param load as the owner's beat listed the app
 * @param state as in that binding
 * @param generation the app's, if this box makes its claim over that binding
 * @param ownerMayRide whether this owner or an earlier one may go on serving after its seal, cut off with its witnesses
 * @param isRisky whether a run before the claim might bring this box down. It might if the app is a suspect, or has yet to run
 *     for a lease and for a suspect's turn, or if an earlier standby has gone silent too.
 */
public record Notice(
        AppRef app,
        Owner from,
        boolean planned,
        AppLoad load,
        AppTenure.State.Known state,
        Binding binding,
        long generation,
        boolean ownerMayRide,
        boolean isRisky) {

    public int slot() {
        return binding.slot();
    }

    public Definition definition() {
        return state.definition();
    }

    /** Whether the app is to be woken after the claim, with no visitor. */
    public boolean wasInUse() {
        return load.wasInUse();
    }
}
