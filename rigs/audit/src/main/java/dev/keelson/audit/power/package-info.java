/** Cuts the power of all nodes at once, and checks that what was acknowledged is still there. */
@NullMarked
package dev.keelson.audit.power;

import org.jspecify.annotations.NullMarked;
