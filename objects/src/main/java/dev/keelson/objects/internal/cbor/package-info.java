/** The stored form of typed objects, without any Java class: CBOR, and the frame of a document. */
@NullMarked
package dev.keelson.objects.internal.cbor;

import org.jspecify.annotations.NullMarked;
