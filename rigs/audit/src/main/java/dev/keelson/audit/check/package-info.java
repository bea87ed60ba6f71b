/** Judges a record. It uses none of Keelson's code. */
@NullMarked
package dev.keelson.audit.check;

import org.jspecify.annotations.NullMarked;
