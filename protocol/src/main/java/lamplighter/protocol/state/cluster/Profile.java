package lamplighter.protocol.state.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Resources;

/**
 * What a box says of itself, unchanged for as long as its incarnation lasts, but for the release.
 *
 * @param address where edges reach it, as {@code host:port}, or {@link #DIAL_OUT}
 * @param key the fingerprint of its TLS key
 * @param version the release that it runs
 * @param capacity what it has for apps; zero where that is not known
 */
public record Profile(
        String box,
        String pool,
        String address,
        String key,
        double weight,
        String version,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        SortedMap<String, String> labels,

        Resources capacity) {
    /** The label, and its value, of a box that runs only apps whose definitions name an image. */
    public static final Map.Entry<String, String> NO_DEFAULT_APP = Map.entry("default-app", "none");

    /** The address of a box that has no port, and connects to the edges. Format 3 has no such box. */
    public static final String DIAL_OUT = "dial-out";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    public Profile {
        checkName("box", box);
        checkName("pool", pool);
        if (!(weight >= 0.01 && weight <= 1000)) {
            throw new IllegalArgumentException("the weight must be from 0.01 to 1000, not " + weight);
        }
    }

    /** A box with no labels, whose size is not known. */
    public Profile(String box, String pool, String address, String key, double weight, String version) {
        this(box, pool, address, key, weight, version, new TreeMap<>(), Resources.NONE);
    }

    public Profile on(String release) {
        return new Profile(box, pool, address, key, weight, release, labels, capacity);
    }

    public boolean dialsOut() {
        return address.equals(DIAL_OUT);
    }

    public boolean hasDefaultApp() {
        return !labels.entrySet().contains(NO_DEFAULT_APP);
    }

    public boolean meets(Constraint constraint) {
        return constraint.allows(pool, labels);
    }

    /** Names of boxes, edges and pools appear in keys and headers, so they are kept plain. */
    public static String checkName(String kind, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "'%s' is no %s name: use 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit"
                            .formatted(name, kind));
        }
        return name;
    }
}
