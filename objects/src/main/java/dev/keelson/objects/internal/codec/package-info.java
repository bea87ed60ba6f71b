/** Binds records to their stored form, and guards writes. Start at {@link ObjectCodec}. */
@NullMarked
package dev.keelson.objects.internal.codec;

import org.jspecify.annotations.NullMarked;
