/** Proxies on loopback that make links long or narrow. */
@NullMarked
package dev.keelson.bench.link;

import org.jspecify.annotations.NullMarked;
