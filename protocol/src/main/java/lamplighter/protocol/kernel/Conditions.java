package lamplighter.protocol.kernel;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a caller attaches to a change, so that it does what was meant however late or often it arrives. Both are checked in the
 * write that decides the change.
 *
 * @param tags the precondition: the target's tag must be one of these. Empty if there is none.
 * @param requestId the caller's name for this change, which its repeats have too
 */
public record Conditions(List<String> tags, @Nullable String requestId) {
    public static final Conditions NONE = new Conditions(List.of(), null);

    /** As a tag, it stands for any target that exists. */
    public static final String ANY = "*";

    private static final Pattern TAG = Pattern.compile("\\*|[0-9a-f]{1,32}(\\.[0-9]{1,19})?");
    private static final Pattern REQUEST_ID = Pattern.compile("[!-~][ -~]{0,254}");

    /** Of version 4 or 7, which have at least 62 random bits. */
    private static final Pattern RANDOM_UUID =
            Pattern.compile("(?i)[0-9a-f]{8}-?[0-9a-f]{4}-?[47][0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}");

    public Conditions {
        tags = List.copyOf(tags);
        tags.forEach(Conditions::checkTag);
        if (requestId != null) {
            checkRequestId(requestId);
        }
    }

    /** A header has a tag in quotes. */
    public static String unquoted(String text) {
        return text.matches("\".*\"") ? text.substring(1, text.length() - 1) : text;
    }

    public static String checkTag(String tag) {
        if (!TAG.matcher(tag).matches()) {
            throw new IllegalArgumentException(Names.quote(tag) + " is no tag: give the 'etag' that a read returned");
        }
        return tag;
    }

    public static String checkRequestId(String id) {
        if (!REQUEST_ID.matcher(id).matches()) {
            throw new IllegalArgumentException("a request id has 1 to 255 printable ASCII characters");
        }
        return id;
    }

    /** A tag names one thing that is never made again, and then counts its changes. */
    public static String tag(String identity, long version) {
        return identity + "." + version;
    }

    /**
     * Whether the precondition holds. A tag with no version holds for every version.
     *
     * @param tag the target's, or null if it does not exist
     */
    public boolean admit(@Nullable String tag) {
        return tags.isEmpty()
                || (tag != null
                        && tags.stream().anyMatch(seen -> seen.equals(ANY) || (tag + ".").startsWith(seen + ".")));
    }

    /** Whether the precondition may hold for some version of this thing. */
    public boolean admitSomeVersionOf(String identity) {
        return tags.isEmpty()
                || tags.stream().anyMatch(seen -> seen.equals(ANY) || (seen + ".").startsWith(identity + "."));
    }

    /** For a change with a secret, which its {@link RequestId} hides only for as long as the id cannot be guessed. */
    public void checkFitForSecrets() {
        if (requestId != null && !RANDOM_UUID.matcher(requestId).find()) {
            throw new IllegalArgumentException(
                    "the request id of a change with a secret must contain a random UUID, as 'uuidgen -r' prints");
        }
    }

    /**
     * What the deciding write stores, if the caller gave an id.
     *
     * @param command its verb and arguments, as JSON can hold them, in a fixed order. With a secret, call {@link #checkFitForSecrets} first.
     */
    public Optional<RequestId> request(Object... command) {
        return Optional.ofNullable(requestId).map(id -> RequestId.of(id, command));
    }
}
