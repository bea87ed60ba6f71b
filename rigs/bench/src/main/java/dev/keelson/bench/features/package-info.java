/** Times what application developers use: typed objects, indexes, watches, import and export. */
@NullMarked
package dev.keelson.bench.features;

import org.jspecify.annotations.NullMarked;
