package lamplighter.protocol.state.app;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * What an edge believes a request is for, so that the box can check it again (rule 12).
 *
 * @param hostname the request's, normalised
 * @param slotGeneration that of the tenure which the edge means
 * @param generation the app's, which is never lower
 * @param catalog the version of the catalog by which the edge routed
 * @param proof a digest of the app, the slot and that version, made as the edge read them from rows that were still intact; or {@link #NO_PROOF}
 */
public record Route(
        String hostname,
        AppRef app,
        int slot,
        long slotGeneration,
        long generation,
        long catalog,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int proof) {
    public static final int NO_PROOF = 0;

    public Route(String hostname, AppRef app, int slot, long slotGeneration, long generation, long catalog) {
        this(hostname, app, slot, slotGeneration, generation, catalog, NO_PROOF);
    }
}
