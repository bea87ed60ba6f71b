package dev.keelson.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The first version that no longer has a record's component. From there on any value is left out,
 * and is read as the {@linkplain Since default}. Earlier versions still carry it, so writers must
 * give it a true value for as long as one of those can be in use.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Until {
  FormatVersion value();
}
