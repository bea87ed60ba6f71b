package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says that stored records may lack this field, and that it is none of their other fields under a
 * new name.
 *
 * <p>It is needed only where a stored record lacks the field and also has one of the same kind,
 * such as a number, a text or a list, that your record lacks. That looks like a rename without
 * {@link StoredAs}, and is otherwise refused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface MayBeAbsent {}
