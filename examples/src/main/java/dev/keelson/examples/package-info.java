/** Engineers route pipes through shared compartments. Start reading at {@code PipeRouting}. */
@NullMarked
package dev.keelson.examples;

import org.jspecify.annotations.NullMarked;
