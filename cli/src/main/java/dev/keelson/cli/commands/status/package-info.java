/** The commands that show how a cluster and its sessions are doing. */
@NullMarked
package dev.keelson.cli.commands.status;

import org.jspecify.annotations.NullMarked;
