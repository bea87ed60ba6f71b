/** Ids, messages and their encoding. */
@NullMarked
package dev.keelson.protocol;

import org.jspecify.annotations.NullMarked;
