package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets stored records lack this field, which then reads as its default: 0, false, an empty
 * collection, or else null. Without the mark they are refused, unless the field is an {@code
 * Optional}.
 *
 * <p>The field stays absent for as long as it is written as its default. That holds in a nested
 * record if the program passes on that record or its {@link UnknownFields}, wherever they go. Any
 * other nested record is new, and stores every field.
 *
 * <p>To store the default, use {@link ObjectTransaction#forcePut}. Whatever a constructor changes,
 * such as supplying another default, counts as an edit and is stored.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface MayBeAbsent {}
