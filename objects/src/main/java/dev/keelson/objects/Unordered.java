package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says that the sets and maps in this field always were such, so their stored order never meant
 * anything.
 *
 * <p>Releases up to 0.4.0 stored lists and sets alike, and so does an import of plain JSON arrays.
 * Without this mark, a write of such an array as a set is refused unless the elements that stay
 * keep their order. With it, the next write stores a set. A stored list stays a list: no mark lets
 * a set replace it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Unordered {}
