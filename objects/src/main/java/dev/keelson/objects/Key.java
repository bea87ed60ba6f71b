package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has no effect: a write never matches one record with another.
 *
 * @deprecated give the record an {@link UnknownFields} component, and pass that on
 */
@Deprecated(since = "0.5.0")
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Key {}
