/** The recent values, differences and pages that a gateway keeps for all of its sessions. */
@NullMarked
package dev.keelson.server.gateway.values;

import org.jspecify.annotations.NullMarked;
