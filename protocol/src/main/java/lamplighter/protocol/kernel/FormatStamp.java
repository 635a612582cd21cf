package lamplighter.protocol.kernel;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the field {@code format} into a record if a {@link Format4} or {@link Format5} field has a value. It states the newest of those. */
@SuppressWarnings("serial")
final class FormatStamp extends BeanPropertyWriter {
    static final String FIELD = "format";

    private final List<BeanPropertyWriter> marked;

    /** The record's own field of that name. Jackson fails on a field that comes again after all the others. */
    private final @Nullable BeanPropertyWriter own;

    private FormatStamp(List<BeanPropertyWriter> marked, @Nullable BeanPropertyWriter own) {
        super(marked.getFirst(), PropertyName.construct(FIELD));
        this.marked = marked;
        this.own = own;
    }

    static SimpleModule module() {
        return new SimpleModule().setSerializerModifier(new BeanSerializerModifier() {
            @Override
            public List<BeanPropertyWriter> changeProperties(
                    SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> fields) {
                List<BeanPropertyWriter> marked = fields.stream()
                        .filter(field -> formatOf(field) > Format.OLDEST)
                        .toList();
                var written = new ArrayList<>(fields);
                if (!marked.isEmpty()) {
                    written.add(new FormatStamp(
                            marked,
                            fields.stream()
                                    .filter(field -> field.getName().equals(FIELD))
                                    .findAny()
                                    .orElse(null)));
                }
                return written;
            }
        });
    }

    @Override
    public void serializeAsField(Object record, JsonGenerator out, SerializerProvider provider) throws Exception {
        if (own != null && own.get(record) instanceof Integer stated && stated > Format.OLDEST) {
            return;
        }
        int needed = Format.OLDEST;
        for (BeanPropertyWriter field : marked) {
            if (isValue(field.get(record))) {
                needed = Math.max(needed, formatOf(field));
            }
        }
        if (needed > Format.OLDEST) {
            out.writeNumberField(FIELD, needed);
        }
    }

    private static int formatOf(BeanPropertyWriter field) {
        if (field.getAnnotation(Format5.class) != null) {
            return Format.V5;
        }
        return field.getAnnotation(Format4.class) != null ? Format.V4 : Format.OLDEST;
    }

    private static boolean isValue(@Nullable Object value) {
        return switch (value) {
            case null -> false;
            case Boolean flag -> flag;
            case Number number -> number.doubleValue() != 0;
            case Collection<?> items -> !items.isEmpty();
            case Map<?, ?> entries -> !entries.isEmpty();
            case String text -> !text.isEmpty();
            default -> true;
        };
    }
}
