package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the field, or fields, that say which thing a nested record is, such as a fitting's tag.
 *
 * <p>A program needs it to edit or rebuild a nested record to which a newer program has added
 * fields. Without a key, an edited record looks like a replaced one, so such a write is refused.
 * Keys are not stored, and can be added at any time.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Key {}
