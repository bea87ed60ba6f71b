/** Three-way merges of stored objects, field by field. */
@NullMarked
package dev.keelson.objects.internal.merge;

import org.jspecify.annotations.NullMarked;
