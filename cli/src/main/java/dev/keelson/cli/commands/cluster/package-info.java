/** The commands that set up a cluster, and change its nodes, credentials and release. */
@NullMarked
package dev.keelson.cli.commands.cluster;

import org.jspecify.annotations.NullMarked;
