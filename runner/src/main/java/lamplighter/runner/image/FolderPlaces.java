package lamplighter.runner.image;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.state.app.FolderPaths;

/**
 * Where an image's links put a volume's folders. The runtime mounts each folder at the place that its path leads to, so the text of two paths
 * does not say whether one lies within the other, or covers it (rule 30). Every call blocks.
 */
public final class FolderPlaces {
    private final ImageRoot image;

    public FolderPlaces(Path root) {
        image = new ImageRoot(root);
    }

    /** The places of those declared folders that seem to lie within another, and that a link leads out of them all. */
    List<String> ledOut(List<String> declared) throws IOException {
        List<String> outer = FolderPaths.outermost(declared);
        var found = new ArrayList<String>();
        if (FolderPaths.objectionTo(outer).isEmpty()) {
            List<String> kept = List.copyOf(placesOf(outer).values());
            for (String folder : declared) {
                String place = placeOf(FolderPaths.clean(folder));
                if (!FolderPaths.isWithin(place, kept)) {
                    found.add(place);
                }
            }
        }
        return found.stream().distinct().limit(FolderPaths.MOST + 1).toList();
    }

    /**
     * Why those mounts would lose or hide files.
     *
     * @param within further folders. Each that seems to lie within a mounted one must really do so.
     */
    public Optional<String> objectionTo(List<String> mounted, List<String> within) throws IOException {
        Map<String, String> places = placesOf(mounted);
        for (String folder : mounted) {
            String place = placeOf(folder);
            Optional<String> flaw = FolderPaths.flawOf(place);
            if (flaw.isPresent()) {
                return Optional.of("in its image, %s leads to %s, which %s"
                        .formatted(Names.quote(folder), Names.quote(place), flaw.get()));
            }
            for (String other : mounted) {
                if (!other.equals(folder) && FolderPaths.isWithin(places.getOrDefault(other, ""), List.of(place))) {
                    return Optional.of(
                            "a link in its image puts %s within %s, so one would hide the other; name only one with volume="
                                    .formatted(Names.quote(other), Names.quote(folder)));
                }
            }
            for (String inner : within) {
                if (FolderPaths.isWithin(inner, List.of(folder))
                        && !FolderPaths.isWithin(placeOf(inner), List.of(place))) {
                    return Optional.of("a link in its image leads %s out of %s, to %s; name the folders with volume="
                            .formatted(Names.quote(inner), Names.quote(folder), Names.quote(placeOf(inner))));
                }
            }
        }
        return Optional.empty();
    }

    private Map<String, String> placesOf(List<String> folders) throws IOException {
        var places = new LinkedHashMap<String, String>();
        for (String folder : folders) {
            places.put(folder, placeOf(folder));
        }
        return places;
    }

    private String placeOf(String folder) throws IOException {
        return "/" + image.root().relativize(image.resolve(folder));
    }
}
