package lamplighter.operator;

import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.roster.Roster;

/** Refuses what would store a field that some node may not know (rule 22). */
public final class FormatCheck {
    private FormatCheck() {}

    /** @param what names the feature, as in "a request id" */
    public static void requireNewest(Roster roster, String what) {
        if (roster.format() < Format.NEWEST) {
            throw OperatorException.conflict(Format.tooOld(roster.format(), what));
        }
    }
}
