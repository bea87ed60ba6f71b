package dev.keelson.objects;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the enum constant, or the record of a sealed interface, that a stored one which this
 * program lacks reads as. Such a record gets those of the stored fields that it declares.
 *
 * <p>It is for reading. An object that reads with a fallback cannot be changed or deleted by this
 * program, and the fallback itself is never stored, so declare one that has no other meaning.
 *
 * <p>A map with two keys that read as the fallback cannot be read. A stored object does not name
 * its interface, so any object that has a fallback record's fields reads as that record.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.TYPE})
public @interface Fallback {}
