package lamplighter.drill.check;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.drill.history.OwnershipHistory;
import lamplighter.drill.history.Run;
import lamplighter.drill.history.Tenure;
import lamplighter.drill.record.StoreWrite;

/**
 * A binding changes hands only after its owner has released it or been sealed. Only a box's own write makes it the
 * owner, and nobody else changes its part while that lasts. A command or an edge only adds orders and edits of
 * definitions, or lifts the ceiling. Another box only gives orders, as it does to move an app.
 */
final class OneOwnerAtATime extends Checker {
    /** The hash of each binding's {@link StoreWrite#ownersPart}. */
    private final Map<Integer, Integer> ownersParts = new HashMap<>();

    private final Map<Integer, List<JsonNode>> edits = new HashMap<>();

    OneOwnerAtATime(Run run, OwnershipHistory history) {
        super("one_owner_at_a_time", run, history);
    }

    @Override
    public void write(StoreWrite write) {
        StoreWrite.Binding binding = write.binding();
        if (binding == null) {
            return;
        }
        Integer ownersPart = write.ownersPart().hashCode();
        List<JsonNode> editsBefore = requireNonNullElse(edits.put(binding.slot(), write.definitionEdits()), List.of());
        boolean onlyOrders = ownersPart.equals(ownersParts.put(binding.slot(), ownersPart))
                && Collections.indexOfSubList(write.definitionEdits(), editsBefore) == 0;
        Tenure last = history.lastTenure(binding.slot());
        if (history.isClaim(binding)) {
            require(
                    write.isBy(binding.box()) && history.ownerIn(binding) != null,
                    write.at(),
                    "%s gave %s to %s/%s, which is another box or never beat",
                    write.writer(),
                    write.key(),
                    binding.box(),
                    binding.incarnation());
        } else if (last != null && !last.isReleased()) {
            boolean operatorsOrder = onlyOrders
                    && switch (write.role()) {
                        case "cli", "edge" -> true;
                        case "box" ->
                            write.hasOrders() && write.definitionEdits().equals(editsBefore);
                        default -> false;
                    };
            boolean releasesTheDead = !binding.owned() && last.owner().isSealed();
            require(
                    write.isBy(last.owner().box()) || operatorsOrder || releasesTheDead,
                    write.at(),
                    "%s wrote %s while %s owned it",
                    write.writer(),
                    write.key(),
                    last.owner().name());
        }
    }

    @Override
    public void ledgerComplete() {
        for (Tenure tenure : history.tenures()) {
            Tenure next = tenure.next();
            if (next != null) {
                require(
                        tenure.isReleased() || tenure.endedInBeatAt() <= next.claimedAt(),
                        next.claimedAt(),
                        "%s took slot %d from %s, which had neither released it nor been sealed",
                        next.owner().name(),
                        tenure.slot(),
                        tenure.owner().name());
            }
        }
    }
}
