package lamplighter.drill.scenario;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One JSON object of an input file, read strictly. Every complaint names the file and the field. */
final class Fields {
    private static final JsonMapper STRICT = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final JsonNode node;
    private final Path file;
    private final String prefix;

    private Fields(JsonNode node, Path file, String prefix) {
        this.node = node;
        this.file = file;
        this.prefix = prefix;
    }

    static Fields of(Path file) {
        JsonNode root;
        try {
            root = STRICT.readTree(Files.readAllBytes(file));
        } catch (NoSuchFileException e) {
            throw new BadInput(file + ": no such file");
        } catch (JsonProcessingException e) {
            String line =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw new BadInput(file + ": not valid JSON" + line + ": " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new BadInput(file + ": cannot be read: " + e.getMessage());
        }
        if (!root.isObject()) {
            throw new BadInput(file + ": must hold one JSON object");
        }
        return new Fields(root, file, "");
    }

    BadInput bad(String name, String complaint) {
        return new BadInput(file + ": " + prefix + name + " " + complaint);
    }

    Fields allowing(String... known) {
        for (String name : names()) {
            if (!List.of(known).contains(name)) {
                throw bad(name, "is not allowed here; the fields are " + String.join(", ", known));
            }
        }
        return this;
    }

    List<String> names() {
        var names = new ArrayList<String>();
        node.fieldNames().forEachRemaining(names::add);
        return names;
    }

    boolean has(String name) {
        return node.hasNonNull(name);
    }

    String text(String name) {
        JsonNode value = get(name);
        if (!value.isTextual()) {
            throw bad(name, "must be a string, not " + value);
        }
        return value.asText();
    }

    /** A string, number or boolean, as text. */
    String scalar(String name) {
        JsonNode value = get(name);
        if (!value.isValueNode()) {
            throw bad(name, "must be a string or a number, not " + value);
        }
        return value.asText();
    }

    double number(String name, double least, double most) {
        JsonNode value = get(name);
        if (!value.isNumber() || value.asDouble() < least || value.asDouble() > most) {
            throw bad(name, "must be a number from " + plain(least) + " to " + plain(most) + ", not " + value);
        }
        return value.asDouble();
    }

    long whole(String name) {
        JsonNode value = get(name);
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw bad(name, "must be a whole number, not " + value);
        }
        return value.asLong();
    }

    int whole(String name, int least, int most) {
        long value = whole(name);
        if (value < least || value > most) {
            throw bad(name, "must be from " + least + " to " + most + ", not " + value);
        }
        return (int) value;
    }

    <T> T oneOf(String name, List<T> choices) {
        String given = text(name);
        return choices.stream()
                .filter(choice -> choice.toString().equals(given))
                .findFirst()
                .orElseThrow(() -> bad(name, "must be one of " + choices + ", not \"" + given + "\""));
    }

    Fields object(String name) {
        return nested(get(name), name);
    }

    List<Fields> objects(String name) {
        JsonNode array = get(name);
        if (!array.isArray()) {
            throw bad(name, "must be a list");
        }
        var items = new ArrayList<Fields>();
        array.forEach(item -> items.add(nested(item, name + "[" + items.size() + "]")));
        return items;
    }

    List<String> texts(String name) {
        JsonNode array = get(name);
        if (!array.isArray() || array.isEmpty() || !array.valueStream().allMatch(JsonNode::isTextual)) {
            throw bad(name, "must be a list of one or more strings");
        }
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private Fields nested(JsonNode value, String name) {
        if (!value.isObject()) {
            throw bad(name, "must be an object, not " + value);
        }
        return new Fields(value, file, prefix + name + ".");
    }

    private JsonNode get(String name) {
        if (!has(name)) {
            throw bad(name, "is missing");
        }
        return node.get(name);
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
