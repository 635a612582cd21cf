package lamplighter.protocol.agent.slots;

import java.util.List;
import java.util.Optional;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.FolderPaths;
import org.jspecify.annotations.Nullable;

/** What a box found when it asked which build a tag names. */
public sealed interface ImageLookup {
    /**
     * @param digest null on a box whose apps ignore images: the demo app, and those of the library
     * @param folders those that the image declares as a {@code VOLUME}
     */
    record Found(@Nullable String digest, List<String> folders) implements ImageLookup {
        public Found(@Nullable String digest) {
            this(digest, List.of());
        }

        /** That version, with what it lacked. A digest that it has stands. Ask for an {@link #objectionTo} first, unless it has served. */
        public Definition complete(Definition version) {
            List<String> fit = folders.stream()
                    .map(FolderPaths::clean)
                    .filter(folder -> FolderPaths.flawOf(folder).isEmpty())
                    .toList();
            return (version.lacksDigest() ? version.pinnedTo(digest) : version)
                    .declaring(FolderPaths.outermost(fit).stream()
                            .limit(Math.max(
                                    FolderPaths.MOST, version.imageFolders().size()))
                            .toList());
        }

        /** Whether one folder seems to lie within another. Only the image's files show whether a link leads it elsewhere. */
        public boolean hasNestedFolders() {
            return FolderPaths.outermost(folders).size()
                    < folders.stream().map(FolderPaths::clean).distinct().count();
        }

        /** Why that version cannot keep the folders that its image would add. */
        public Optional<String> objectionTo(Definition version) {
            List<String> all = version.declaring(folders).folders();
            return all.equals(version.folders())
                    ? Optional.empty()
                    : FolderPaths.objectionTo(all)
                            .map(why -> "a VOLUME of its image cannot be kept: %s; name its folders with volume="
                                    .formatted(why));
        }
    }

    record Missing(String why) implements ImageLookup {}
}
