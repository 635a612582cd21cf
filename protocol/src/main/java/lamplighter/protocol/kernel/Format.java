package lamplighter.protocol.kernel;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.jspecify.annotations.Nullable;

/**
 * The bucket formats that this release runs on. Format 4 is format 3 with the fields that are marked {@link Format4}, and format 5
 * adds those marked {@link Format5}. The roster says which format a cluster has, and a field is used only once the roster has the
 * field's format (rule 22).
 */
public final class Format {
    public static final int OLDEST = 3;
    public static final int V4 = 4;
    public static final int V5 = 5;
    public static final int NEWEST = V5;

    private Format() {}

    /** For a field that holds a format's number. Format 3 has no such field, so a 3 is not written. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSetter(nulls = Nulls.AS_EMPTY)
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Oldest.class)
    public @interface Stated {}

    /** Jackson leaves out a value that its filter equals. */
    record Oldest() {
        @Override
        public boolean equals(@Nullable Object value) {
            return value instanceof Integer format && format == OLDEST;
        }

        @Override
        public int hashCode() {
            return OLDEST;
        }
    }

    /** Why a cluster of an older format cannot have the feature, which is named as in "a request id". */
    public static String tooOld(int format, int needed, String feature) {
        return "%s needs format %d, and the cluster has format %d: upgrade every node, and run 'lamplighter cluster upgrade'"
                .formatted(feature, needed, format);
    }

    /** What a {@link Stated} field means. An absent field is read as 0. */
    public static int of(int stated) {
        return Math.max(stated, OLDEST);
    }

    /** As {@link #of}, for the format of the object itself. An object of a later format must not be decoded. */
    public static int known(int stated) {
        if (stated > NEWEST) {
            throw new IllegalArgumentException("the object has format " + stated);
        }
        return of(stated);
    }
}
