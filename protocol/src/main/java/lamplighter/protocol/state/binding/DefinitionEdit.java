package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Suspension;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/**
 * A change to one app's {@link Versions}, which lies in the binding until it is folded into the app's page. It counts from the write
 * that adds it. It can be added without reading that page, so a claim or a release can end a deploy.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(DefinitionEdit.Replace.class),
    @JsonSubTypes.Type(DefinitionEdit.SetNext.class),
    @JsonSubTypes.Type(DefinitionEdit.BeginDeploy.class),
    @JsonSubTypes.Type(DefinitionEdit.EndDeploy.class),
    @JsonSubTypes.Type(DefinitionEdit.Served.class),
    @JsonSubTypes.Type(DefinitionEdit.FoldersStay.class),
    @JsonSubTypes.Type(DefinitionEdit.Showed.class),
    @JsonSubTypes.Type(DefinitionEdit.VolumeMade.class),
    @JsonSubTypes.Type(DefinitionEdit.VolumeSaved.class),
    @JsonSubTypes.Type(DefinitionEdit.SetVolume.class),
    @JsonSubTypes.Type(DefinitionEdit.Suspend.class),
    @JsonSubTypes.Type(DefinitionEdit.Scheduled.class)
})
public sealed interface DefinitionEdit {
    AppRef app();

    default Versions applyTo(Versions before) {
        return switch (this) {
            case Replace replace -> replace.versions();
            case SetNext set -> before.set(set.next());
            case BeginDeploy begin -> before.beginDeploy(begin.next());
            case EndDeploy end -> before.endDeploy(end.ending(), end.cause());
            case Served served -> before.served(served.definition());
            case FoldersStay stay -> before.foldersStay(stay.version(), stay.folders());
            case Showed(AppRef _, long version, Symptoms.Kind kind, StoreTime at) ->
                before.mayRun() ? before.showing(Symptoms.adding(before.symptoms(), version, kind, at)) : before;
            case VolumeMade made -> before.volumeMade(made.volume());
            case VolumeSaved saved -> before.volumeSaved(saved.volume());
            case SetVolume set -> before.withVolume(set.volume());
            case Suspend suspend -> before.withSuspension(suspend.suspension());
            case Scheduled scheduled -> before.scheduled(scheduled.at());
            case Pinned pinned -> before.pinned(pinned.found());
            case Failed failed -> before.failed(failed.run(), failed.cause());
        };
    }

    record Replace(AppRef app, Versions versions) implements DefinitionEdit {}

    record SetNext(AppRef app, Versions.Attempt next) implements DefinitionEdit {}

    record BeginDeploy(AppRef app, Versions.Attempt next) implements DefinitionEdit {}

    record EndDeploy(
            AppRef app, Versions.Ending ending, @Nullable String cause) implements DefinitionEdit {
        /** With any other value, a node of 0.6.1 may take a failure to undo the current version too. */
        @JsonProperty
        String fault() {
            return "BOX";
        }
    }

    record Served(AppRef app, Definition definition) implements DefinitionEdit {}

    record FoldersStay(AppRef app, long version, @Format5 List<String> folders) implements DefinitionEdit {}

    record Showed(AppRef app, long version, @Format4 Symptoms.Kind kind, StoreTime at) implements DefinitionEdit {}

    record VolumeMade(AppRef app, @Format4 AppVolume volume) implements DefinitionEdit {}

    record VolumeSaved(AppRef app, @Format4 AppVolume volume) implements DefinitionEdit {}

    /** An operator's, for the app's next run. */
    record SetVolume(AppRef app, @Format4 @Nullable AppVolume volume) implements DefinitionEdit {}

    /** An operator's, which suspends the app or resumes it. */
    record Suspend(AppRef app, @Format4 Suspension suspension) implements DefinitionEdit {}

    /** An operator's, beside a change that sets the app's schedule or resumes it. */
    record Scheduled(AppRef app, @Format5 StoreTime at) implements DefinitionEdit {}

    /**
     * What the next start would find out again. It goes straight into the app's page, or is dropped. So it never lies in a stored
     * binding, where a node of 0.6.1 could not read it.
     */
    sealed interface Finding extends DefinitionEdit {}

    record Pinned(AppRef app, Definition found) implements Finding {}

    record Failed(AppRef app, Definition run, String cause) implements Finding {}
}
