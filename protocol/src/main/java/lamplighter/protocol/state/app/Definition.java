package lamplighter.protocol.state.app;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.Quantities;
import org.jspecify.annotations.Nullable;

/**
 * One version of what an app is: its keys as the operator gave them, with each secret sealed. Where a key is absent, the
 * box's flags decide.
 *
 * @param version 0 for an app that has never been given one
 * @param digest of its image, so that every run of it has the same code
 * @param imageFolders the folders that its image, and those of the versions before it, declare as a {@code VOLUME}
 * @param foldersUnread whether its image was named by its digest, and no box has looked into it yet
 * @param foldersAreProvisional whether it was set, and its fallback is to run without the folders that it brings (rule 30)
 * @param keptFolders those that a later version brought, whose writes there may have been seen. Only a change of {@code volume} drops them.
 */
public record Definition(
        long version,
        SortedMap<String, String> keys,
        @Nullable String digest,
        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> imageFolders,
        @Format4 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean foldersUnread,
        @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) boolean foldersAreProvisional,
        @Format5 @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> keptFolders) {
    public static final Definition NONE = new Definition(0, new TreeMap<>());

    public Definition {
        keys = Collections.unmodifiableSortedMap(new TreeMap<>(keys));
        imageFolders = List.copyOf(imageFolders);
        keptFolders = List.copyOf(keptFolders);
    }

    public Definition(long version, SortedMap<String, String> keys, @Nullable String digest) {
        this(version, keys, digest, List.of(), false, false, List.of());
    }

    public Definition(long version, SortedMap<String, String> keys) {
        this(version, keys, null);
    }

    /** A later version, in which an empty value has unset its key. To name an image is to ask for what its tag means now. */
    public Definition with(long next, Map<String, String> changes) {
        var changed = new TreeMap<>(keys);
        changed.putAll(changes);
        changed.values().removeIf(String::isEmpty);
        String image = changes.get("image");
        return new Definition(
                next,
                changed,
                image == null ? digest : digestIn(image),
                imageFolders,
                foldersUnread,
                foldersAreProvisional,
                changes.containsKey(VolumeKeys.FOLDERS) ? List.of() : keptFolders);
    }

    private static @Nullable String digestIn(String image) {
        Matcher parts = DefinitionKeys.IMAGE_IN_REGISTRY.matcher(image);
        return parts.matches() ? parts.group("digest") : null;
    }

    public Definition pinnedTo(@Nullable String imageDigest) {
        return new Definition(
                version, keys, imageDigest, imageFolders, foldersUnread, foldersAreProvisional, keptFolders);
    }

    /** It gets its image's folders before its first start. */
    public Definition withFoldersUnread() {
        return new Definition(
                version, keys, digest, imageFolders, takesFoldersFromImage(), foldersAreProvisional, keptFolders);
    }

    public Definition withFoldersProvisional(boolean areProvisional) {
        return new Definition(version, keys, digest, imageFolders, foldersUnread, areProvisional, keptFolders);
    }

    Definition withImageFolders(List<String> folders) {
        return new Definition(version, keys, digest, folders, foldersUnread, foldersAreProvisional, keptFolders);
    }

    /** With those folders too, and the same keys. */
    Definition inheriting(List<String> more) {
        List<String> lacking = more.stream()
                .filter(folder -> !FolderPaths.isWithin(folder, folders()))
                .toList();
        return new Definition(
                version, keys, digest, imageFolders, foldersUnread, foldersAreProvisional, union(keptFolders, lacking));
    }

    /** Whether a box must look into its image, and store what it finds, before the version may start. */
    public boolean isIncomplete() {
        return lacksDigest() || (foldersUnread && takesFoldersFromImage());
    }

    /** With those folders of its image too, unless it does not {@link #takesFoldersFromImage}. */
    public Definition declaring(List<String> ofImage) {
        return !takesFoldersFromImage()
                ? this
                : new Definition(
                        version, keys, digest, union(imageFolders, ofImage), false, foldersAreProvisional, keptFolders);
    }

    /** That earlier version, as the one after this. It has the folders of both, and this one's quota and lazy files. */
    Definition backTo(long next, Definition earlier) {
        var back = new TreeMap<>(Maps.filterKeys(earlier.keys, key -> !VolumeKeys.has(key)));
        back.putAll(Maps.filterKeys(keys, VolumeKeys::has));
        return new Definition(next, back, earlier.digest, imageFolders, false, false, keptFolders)
                .inheriting(earlier.keptFolders)
                .keeping(earlier.folders());
    }

    /** With those folders too, whatever its keys say. */
    Definition keeping(List<String> more) {
        if (FolderPaths.areWithin(more, folders())) {
            return this;
        }
        List<String> all = union(folders(), more);
        return takesFoldersFromImage()
                ? withImageFolders(all)
                : with(version, Map.of(VolumeKeys.FOLDERS, String.join(",", all)));
    }

    private static List<String> union(List<String> some, List<String> others) {
        return FolderPaths.outermost(
                Stream.concat(some.stream(), others.stream()).toList());
    }

    /** Whether a box has yet to look up which build its image is. A root folder has no digest. */
    public boolean lacksDigest() {
        return digest == null
                && image().filter(image -> !image.startsWith("rootfs:")).isPresent();
    }

    /** With the other's sealed secrets in place of those of the same names. */
    public Definition withSecretsOf(Definition other) {
        return with(version, Maps.filterKeys(other.keys, key -> key.startsWith(DefinitionKeys.SECRET)));
    }

    /** Whether the two differ in nothing but their numbers. */
    public boolean runsAs(Definition other) {
        return keys.equals(other.keys)
                && Objects.equals(digest, other.digest)
                && imageFolders.equals(other.imageFolders)
                && keptFolders.equals(other.keptFolders);
    }

    /** Whether a run of one is a run of the other: they differ at most in where and when the app runs. */
    public boolean startsAs(Definition other) {
        return runKeys().equals(other.runKeys())
                && Objects.equals(digest, other.digest)
                && imageFolders.equals(other.imageFolders)
                && keptFolders.equals(other.keptFolders);
    }

    /**
     * This version's run, where and when the other says, since that holds for a run of any version. It has its own folders, and the other's
     * unless they are provisional. Its quota is the larger one, since a run of either may have filled that.
     */
    Definition placedAs(Definition other) {
        var placed = new TreeMap<>(Maps.filterKeys(runKeys(), key -> !key.equals(VolumeKeys.SIZE)));
        placed.putAll(Maps.filterKeys(other.keys, DefinitionKeys::holdsAtOnce));
        placed.putAll(
                Maps.filterKeys((other.volumeBytes() > volumeBytes() ? other : this).keys, VolumeKeys.SIZE::equals));
        var own = new Definition(version, placed, digest, imageFolders, false, foldersAreProvisional, keptFolders);
        return other.foldersAreProvisional ? own : own.keeping(other.folders());
    }

    private Map<String, String> runKeys() {
        return Maps.filterKeys(keys, key -> !DefinitionKeys.holdsAtOnce(key));
    }

    /** Whether it is woken with no visitor. */
    public boolean runsUnasked() {
        return alwaysOn().orElse(false) || schedule().isPresent();
    }

    public Optional<String> image() {
        return key("image");
    }

    /** Where its image is fetched from. Empty if the box's flags decide. */
    public String imageSource() {
        return image().map(DefinitionKeys::sourceOf).orElse("");
    }

    public Optional<String> command() {
        return key("command");
    }

    public Optional<Integer> port() {
        return key("port").map(Integer::parseInt);
    }

    public SortedMap<String, String> variables() {
        return under(DefinitionKeys.VARIABLE);
    }

    public SortedMap<String, String> sealedSecrets() {
        return under(DefinitionKeys.SECRET);
    }

    public Optional<Long> memoryBytes() {
        return key("memory").map(Quantities::size);
    }

    public Optional<Double> cores() {
        return key("cpu").map(Double::parseDouble);
    }

    /** What placement counts on until the app has been measured. */
    public Resources declared() {
        return Resources.of(memoryBytes().orElse(0L), cores().orElse(0.0));
    }

    public Optional<Duration> idleTimeout() {
        return key("idle-timeout").map(Quantities::duration);
    }

    public Optional<Duration> stopTimeout() {
        return key("stop-timeout").map(Quantities::duration);
    }

    public Optional<Boolean> alwaysOn() {
        return key("always-on").map("on"::equals);
    }

    public Optional<String> schedule() {
        return key("schedule");
    }

    /** How long one try of a scheduled job may run. */
    public Duration jobTimeout() {
        return key("job-timeout").map(Quantities::duration).orElse(Duration.ofHours(1));
    }

    public boolean setsJobTimeout() {
        return key("job-timeout").isPresent();
    }

    /** How often a scheduled job may be begun for one of its times. */
    public int jobTries() {
        return key("job-tries").map(Integer::parseInt).orElse(3);
    }

    public Optional<String> readyPath() {
        return key("ready-path");
    }

    public Optional<Boolean> earlyStart() {
        return key("early-start").map("on"::equals);
    }

    public Optional<Boolean> keepAlive() {
        return key("keep-alive").map("on"::equals);
    }

    /** The folders that follow the app. None lies within another. */
    public List<String> folders() {
        return takesFoldersFromImage() && keptFolders.isEmpty() ? imageFolders : FolderPaths.outermost(namedFolders());
    }

    /** As {@link #folders}, with those that its keys name within another. */
    public List<String> namedFolders() {
        List<String> own = key(VolumeKeys.FOLDERS)
                .map(named -> named.equals(VolumeKeys.OFF)
                        ? List.<String>of()
                        : VolumeKeys.split(named).stream()
                                .map(FolderPaths::clean)
                                .toList())
                .orElse(imageFolders);
        return Stream.concat(own.stream(), keptFolders.stream()).toList();
    }

    /** False if its keys say which folders it has. */
    public boolean takesFoldersFromImage() {
        return VolumeKeys.ARE_OFFERED && !keys.containsKey(VolumeKeys.FOLDERS);
    }

    /** The quota of its folders together. */
    public long volumeBytes() {
        return key(VolumeKeys.SIZE).map(Quantities::size).orElse(VolumeKeys.USUAL_BYTES);
    }

    /** Globs for the files in its folders that hold no reply. */
    public List<String> lazyFiles() {
        return key(VolumeKeys.LAZY).map(VolumeKeys::split).orElse(List.of());
    }

    public Constraint constraint() {
        List<String> pools =
                key("pools").map(names -> List.of(names.split(","))).orElse(List.of());
        return new Constraint(new TreeSet<>(pools), under(DefinitionKeys.LABEL), keys.get("prefer"));
    }

    private Optional<String> key(String name) {
        return Optional.ofNullable(keys.get(name));
    }

    private SortedMap<String, String> under(String prefix) {
        var found = new TreeMap<String, String>();
        keys.forEach((key, value) -> {
            if (key.startsWith(prefix)) {
                found.put(key.substring(prefix.length()), value);
            }
        });
        return found;
    }
}
