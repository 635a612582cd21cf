package lamplighter.operator.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.Optional;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import org.jspecify.annotations.Nullable;

/** Old objects are read and changed as trees, so that a fence keeps every field, and today's records may change. */
final class OldObjects {
    private OldObjects() {}

    /** Empty if the object is missing, or is not JSON with that field. */
    static Optional<ObjectNode> tree(Optional<GetResult.Found> found, String field) {
        return found.flatMap(object -> Json.decode(object.body(), ObjectNode.class))
                .filter(tree -> tree.has(field));
    }

    /** Takes the place of an object that could not be read. If a 404 was false, this is refused, and the object read again. */
    static Write standIn(Context context, String key, GetResult.@Nullable Found found) {
        return Write.over(found, key, Json.encode(Map.of("lost", context.uniqueId())));
    }

    static boolean isStandIn(GetResult.@Nullable Found found) {
        return tree(Optional.ofNullable(found), "lost").isPresent();
    }

    static OperatorException damage(String what) {
        return new OperatorException(
                OperatorException.Kind.UNUSABLE,
                what + "; run 'lamplighter recover' of the release that wrote the bucket first: see docs/upgrading.md");
    }
}
