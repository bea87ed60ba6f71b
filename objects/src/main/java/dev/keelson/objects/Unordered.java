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
 *
 * <p>Without the mark, the old array must also have no repeats. After the write it is still neither
 * a list nor a set, unless it has fewer than two elements. {@code HashSet} and {@code Set.copyOf}
 * do not keep the order.
 *
 * <p>If one field holds several such arrays, as in a list of records, each rebuilt set must agree
 * with the order of all of them, except the sets and records that are passed on unchanged. It may
 * contradict one of them only where another of the field's arrays did, as a return trip does. If
 * over about 10,000 rebuilt sets share elements, the field needs the mark. The same rules apply to
 * the keys of a map, unless they are strings or enums.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Unordered {}
