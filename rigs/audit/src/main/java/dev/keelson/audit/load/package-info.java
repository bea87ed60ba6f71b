/** The workstations. They use only the public API. */
@NullMarked
package dev.keelson.audit.load;

import org.jspecify.annotations.NullMarked;
