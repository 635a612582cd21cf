package lamplighter.operator;

import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.roster.Roster;

/** Refuses what would store a field that some node may not know (rule 22). */
public final class FormatCheck {
    private FormatCheck() {}

    /** @param what names the feature, as in "a request id" */
    public static void require(Roster roster, int format, String what) {
        if (roster.format() < format) {
            throw OperatorException.conflict(Format.tooOld(roster.format(), format, what));
        }
    }
}
