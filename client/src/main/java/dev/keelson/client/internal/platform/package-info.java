/** Sockets, TLS, threads and time, behind an interface that the simulation implements too. */
@NullMarked
package dev.keelson.client.internal.platform;

import org.jspecify.annotations.NullMarked;
