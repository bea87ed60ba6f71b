/** The benchmark of the typed API. It starts at {@link RecordsMain}. */
@NullMarked
package dev.keelson.records;

import org.jspecify.annotations.NullMarked;
