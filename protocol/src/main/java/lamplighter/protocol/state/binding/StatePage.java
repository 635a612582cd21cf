package lamplighter.protocol.state.binding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.state.app.AppId;

/**
 * An immutable page of a {@link StateTree}: either states or branches.
 *
 * <p>Its name is {@code GENERATION-SEQUENCE-DIGEST}. The numbers are those of the one version of the binding that can
 * introduce it, so a page that a binding from then on does not reach will never be reached again. The digest is its checksum.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record StatePage(
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<AppId, SavedState> states,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Branch> branches) {
    public static final String PREFIX = "state/";

    static final StatePage EMPTY = new StatePage(new TreeMap<>(), List.of());

    private static final int DIGEST_DIGITS = 16;
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-[0-9a-f]{16}");
    private static final Pattern KEY = Pattern.compile(PREFIX + "\\d+/" + NAME.pattern());

    public static boolean isKey(String key) {
        return KEY.matcher(key).matches();
    }

    /** All of the slot's pages lie under this. */
    public static String prefix(int slot) {
        return PREFIX + slot + "/";
    }

    /** The slot of a page's {@linkplain #isKey key}. */
    public static int slotOf(String key) {
        return Integer.parseInt(key, PREFIX.length(), key.lastIndexOf('/'), 10);
    }

    /** Whether the body is the one that the key stands for. */
    public static boolean isWhole(String key, byte[] body) {
        return key.endsWith(digestOf(body));
    }

    /** Empty if the body is not whole. */
    public static Optional<StatePage> decode(String key, byte[] body) {
        return isWhole(key, body) ? Json.decode(body, StatePage.class) : Optional.empty();
    }

    /** Empty if the page is missing or corrupt. */
    public static CompletableFuture<Optional<GetResult.Found>> fetch(Context context, String key) {
        var page = new CompletableFuture<Optional<GetResult.Found>>();
        VerifiedRead.start(
                context,
                key,
                body -> isWhole(key, body),
                found -> page.complete(Optional.ofNullable(found).filter(read -> isWhole(key, read.body()))));
        return page;
    }

    /** Whether the key is that of a page which no later version than this one can introduce. */
    public static boolean isNoLaterThan(String key, Binding binding) {
        Matcher name = NAME.matcher(key.substring(prefix(binding.slot()).length()));
        if (!name.matches()) {
            return false;
        }
        long generation = Long.parseLong(name.group(1));
        return generation < binding.generation()
                || (generation == binding.generation() && Long.parseLong(name.group(2)) <= binding.sequence());
    }

    boolean defines() {
        return branches.stream().anyMatch(Branch::defines)
                || states.values().stream().anyMatch(SavedState::hasRecord);
    }

    boolean runsUnasked() {
        return branches.stream().anyMatch(Branch::runsUnasked)
                || states.values().stream().anyMatch(state -> state.versions().runsUnasked());
    }

    static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    static String nameOf(byte[] body, Binding introducing) {
        return introducing.generation() + "-" + introducing.sequence() + "-" + digestOf(body);
    }

    private static String digestOf(byte[] body) {
        return HexFormat.of().toHexDigits(UUID.nameUUIDFromBytes(body).getLeastSignificantBits(), DIGEST_DIGITS);
    }
}
