package lamplighter.protocol.kernel;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a stored field that format 4 lacks. While the field has a value, its record is written with {@code "format":5}. An older
 * release then refuses the whole object, and so cannot write it back without the field.
 *
 * <p>Null, false, zero and an empty text or collection are no value, and are not written. Give the field a value only if the roster has format 5.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.METHOD})
@JacksonAnnotationsInside
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public @interface Format5 {}
