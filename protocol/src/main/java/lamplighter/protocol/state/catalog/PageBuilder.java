package lamplighter.protocol.state.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.kernel.packed.Packer;

/** Writes the body of a {@link Page}, from its entries in order. */
final class PageBuilder {
    private final PageRef ref;
    private final Packer body = new Packer();
    private final Packer domains = new Packer();
    private final Packer index = new Packer();
    private final Map<String, Integer> domainAt = new HashMap<>();
    private int size;
    private long last = -1;
    private boolean unsettled;

    PageBuilder(boolean isLeaf, long from, long version, String id) {
        ref = new PageRef(isLeaf, from, version, id, 0, false);
        body.bytes((ref.key() + '\n').getBytes(US_ASCII));
    }

    void add(Entry entry) {
        boolean startsBlock = size++ % Page.BLOCK == 0;
        if (startsBlock) {
            index.fixed(entry.position, Long.BYTES);
            index.fixed(body.size(), Integer.BYTES);
        }
        int group = Range.groupOf(entry.position);
        int which = !startsBlock && group == Range.groupOf(last)
                ? Page.SAME_GROUP
                : entry.isOwn() ? Page.OWN_GROUP : Page.OTHER_GROUP;
        int dot = Page.endOfLabel(entry.name);
        body.name(entry.name.substring(0, dot));
        body.number(((long) domainAt.computeIfAbsent(entry.name.substring(dot), this::addDomain) << 2) | which);
        if (which == Page.OTHER_GROUP) {
            body.number(group);
        }
        body.number(((long) entry.packed.length << 2) | entry.flags);
        body.bytes(entry.packed);
        last = entry.position;
        unsettled |= entry.has(Entry.HAS_UNSETTLED);
    }

    /** Names that share a position share a page. */
    boolean isFullBefore(Entry next, int enough) {
        return size >= enough && next.position != last;
    }

    Page finish() {
        int domainsAt = body.size();
        body.bytes(domains.toBytes());
        body.bytes(index.toBytes());
        body.fixed(domainsAt, Integer.BYTES);
        body.fixed(size, Integer.BYTES);
        body.fixed(0, Integer.BYTES);
        return Page.sealing(
                new PageRef(ref.isLeaf(), ref.from(), ref.version(), ref.id(), 0, unsettled), body.toBytes());
    }

    private int addDomain(String domain) {
        int at = domains.size();
        domains.name(domain);
        return at;
    }
}
