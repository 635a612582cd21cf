package lamplighter.protocol.state.binding;

import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;

/**
 * An app whose volume was nearly full when it was last open. It is only for reports.
 *
 * @param roomAt the least quota with which it would not have been
 */
public record FullVolume(AppRef app, long roomAt) {
    boolean isRelievedBy(Definition version) {
        return version.folders().isEmpty() || version.volumeBytes() >= roomAt;
    }
}
