package dev.keelson.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The version that brought a record's component, a case of a sealed type, or an enum's last
 * constants. The codec of an earlier version leaves it out, and throws {@link
 * NotInVersionException} if asked to write it.
 *
 * <p>A component that is left out is read as its default: 0, false, empty, null if it is nullable,
 * an enum's first constant, or a record of those. The default can also be written.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
  FormatVersion value();

  /** The default of an {@code int} or {@code long} component. */
  long orElse() default 0;

  /**
   * Whether a component is only advice, so that any value of it may be left out silently. It is not
   * if a receiver that gets the default could do or show anything wrong.
   */
  boolean droppable() default false;
}
