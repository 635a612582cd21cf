package lamplighter.protocol.state.catalog;

import lamplighter.protocol.kernel.RequestId;

/**
 * A change that was made under a request id, and written with it. It is gone from the start. So no route or list has it, and it
 * expires as a tombstone does. Format 3 has no such row.
 *
 * @param result what the change answered, with no space
 */
public record RequestRow(RequestId request, String result, long version) implements Row {
    /** No hostname or app's name begins with it. */
    private static final String PREFIX = "#";

    public static String nameOf(RequestId request) {
        return PREFIX + request.id();
    }

    static RequestRow of(String name, String command, String result, long version) {
        if (!name.startsWith(PREFIX)) {
            throw new IllegalArgumentException("a request's row has another name");
        }
        return new RequestRow(new RequestId(name.substring(PREFIX.length()), command), result, version);
    }

    @Override
    public String name() {
        return nameOf(request);
    }

    @Override
    public int slot() {
        return 0;
    }

    @Override
    public boolean isGone() {
        return true;
    }

    @Override
    public boolean isUnsettled() {
        return false;
    }
}
