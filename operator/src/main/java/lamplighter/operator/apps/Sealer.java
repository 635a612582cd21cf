package lamplighter.operator.apps;

import lamplighter.operator.OperatorException;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.roster.Roster;

/** Makes of a secret the text that is stored, which only boxes can open, and only for that app and name. */
@FunctionalInterface
public interface Sealer {
    /** For a caller that has no secrets to give. */
    Sealer NONE = (_, _, name, _) -> {
        throw new OperatorException(OperatorException.Kind.INVALID, "'secret." + name + "': it cannot be sealed here");
    };

    /** @throws OperatorException if the fleet has no key. Nothing has been written by then. */
    String seal(Roster roster, AppId app, String name, String value);
}
