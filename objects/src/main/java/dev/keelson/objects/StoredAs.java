package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which a record, one of its fields or a sealed interface is stored, in place of its
 * simple Java name. Use it to rename one in the code, or to tell apart two with one simple name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface StoredAs {
  /** The stored name. */
  String value();
}
