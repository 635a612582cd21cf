package lamplighter.operator.hosts;

import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppName;
import org.jspecify.annotations.Nullable;

/**
 * A hostname to add, already normalised.
 *
 * @param app null if the operator named none
 * @param id the app's, if the operator gave it, as an export does
 */
public record Assignment(
        String hostname, @Nullable String app, @Nullable AppId id) {
    public Assignment(String hostname, @Nullable String app) {
        this(hostname, app, null);
    }

    public String appOrDefault() {
        return app != null ? app : AppName.defaultFor(hostname);
    }
}
