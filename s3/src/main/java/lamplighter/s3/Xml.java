package lamplighter.s3;

import java.io.ByteArrayInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** S3's documents, read by the SDK's parser, which expands no entity that a document defines. */
final class Xml {
    private Xml() {}

    static XmlElement parse(byte[] document) {
        try {
            return XmlDomParser.parse(new ByteArrayInputStream(document));
        } catch (SdkException _) {
            throw new Reply.Malformed("its body is not whole XML");
        }
    }

    /** The text of the first element on that path, or empty if there is none. */
    static String text(XmlElement element, String... path) {
        for (String name : path) {
            var children = element.getElementsByName(name);
            if (children.isEmpty()) {
                return "";
            }
            element = children.getFirst();
        }
        return element.textContent();
    }
}
