/** How the client works. Applications use nothing here; it is public for the simulation. */
@NullMarked
package dev.keelson.client.internal;

import org.jspecify.annotations.NullMarked;
