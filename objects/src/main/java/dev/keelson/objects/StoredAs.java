package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which a record or one of its fields is stored, in place of its simple Java name.
 * Use it to rename either in the code, or to tell apart two records with one simple name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface StoredAs {
  /** The stored name. */
  String value();
}
