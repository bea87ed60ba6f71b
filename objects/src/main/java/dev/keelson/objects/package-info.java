/** Typed objects and a sorted map on top of the client. */
@NullMarked
package dev.keelson.objects;

import org.jspecify.annotations.NullMarked;
