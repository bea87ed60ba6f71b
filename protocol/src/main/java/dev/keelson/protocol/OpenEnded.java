package dev.keelson.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A record that any release reads, whichever wrote it, though nothing names its version. It gains
 * components only at its end, each {@link Since} its version, and loses none. A reader gives the
 * default to those that the bytes lack, and skips those that it does not know. So a new one must
 * not change what the others mean. The record cannot be a part of another.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface OpenEnded {}
