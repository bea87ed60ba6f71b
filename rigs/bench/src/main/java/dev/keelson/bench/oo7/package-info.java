/** The OO7 benchmark of Carey, DeWitt and Naughton (1993), on typed records. */
@NullMarked
package dev.keelson.bench.oo7;

import org.jspecify.annotations.NullMarked;
