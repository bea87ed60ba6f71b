/** The status page and the metrics, which a node serves over HTTP on its one port. */
@NullMarked
package dev.keelson.server.node.web;

import org.jspecify.annotations.NullMarked;
