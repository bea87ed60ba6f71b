/** The files that a cluster is set up from: certificates, node settings and the founding ticket. */
@NullMarked
package dev.keelson.cli.deploy;

import org.jspecify.annotations.NullMarked;
