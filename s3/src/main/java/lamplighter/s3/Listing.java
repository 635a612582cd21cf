package lamplighter.s3;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.bucket.ListResult.Entry;
import lamplighter.protocol.bucket.ListResult.Page;
import lamplighter.protocol.time.StoreTime;
import lamplighter.s3.Reply.Malformed;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** Reads one page of ListObjectsV2. A page that is cut short or lacks a field is refused whole, never read in part. */
final class Listing {
    /** Beats are written within seconds of each other, so a page has few distinct stamps. */
    private final Map<String, StoreTime> stamps = new HashMap<>();

    private Listing() {}

    /** Keys come back without the cluster's prefix. */
    static Page parse(byte[] body, String clusterPrefix, StoreTime now) {
        XmlElement xml = Xml.parse(body);
        if (!xml.elementName().equals("ListBucketResult")) {
            throw new Malformed("it is not a listing");
        }
        try {
            return new Listing().page(xml, clusterPrefix, now);
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            throw new Malformed("its listing has a bad size or time: " + e.getMessage());
        }
    }

    private Page page(XmlElement xml, String clusterPrefix, StoreTime now) {
        List<Entry> entries = new ArrayList<>();
        for (XmlElement entry : xml.getElementsByName("Contents")) {
            String key = field(entry, "Key");
            if (!key.startsWith(clusterPrefix)) {
                throw new Malformed("it lists " + key + ", which is outside " + clusterPrefix);
            }
            entries.add(new Entry(
                    key.substring(clusterPrefix.length()),
                    Reply.parseTag(field(entry, "ETag")),
                    stamps.computeIfAbsent(
                            field(entry, "LastModified"),
                            text -> new StoreTime(Instant.parse(text).toEpochMilli())),
                    Long.parseLong(field(entry, "Size"))));
        }
        String count = Xml.text(xml, "KeyCount");
        if (!count.isEmpty() && Integer.parseInt(count) > entries.size()) {
            throw new Malformed("its listing counts " + count + " keys and holds " + entries.size());
        }
        boolean more = field(xml, "IsTruncated").equals("true");
        return new Page(entries, more ? field(xml, "NextContinuationToken") : null, now);
    }

    private static String field(XmlElement parent, String name) {
        String text = Xml.text(parent, name);
        if (text.isEmpty()) {
            throw new Malformed("its listing lacks <" + name + ">");
        }
        return text;
    }
}
