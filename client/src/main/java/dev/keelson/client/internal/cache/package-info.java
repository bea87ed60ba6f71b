/**
 * The cached pages and their versions. It does no I/O and sends nothing.
 *
 * <p>{@code Cache} answers reads. {@code PageUpdates} puts versions in, {@code PageCache} evicts,
 * {@code Tracking} follows what the gateway pushes, and {@code OpenViews} knows the readers.
 *
 * <p>Pages are evicted by S3-FIFO. A page's values lie in one array, which is reused once no open
 * view can see it. A miss fetches the rest of its page only if similar misses have lately been
 * followed by reads of their neighbours.
 *
 * <p>{@code PullPolicy} chooses when a page goes from pushed to pulled and back. Five rules make
 * any moment safe, and {@code PullModelTest} searches their interleavings:
 *
 * <ol>
 *   <li>An answer that moves the cache does not move a pulled copy. Past its range of numbers (I5)
 *       the copy is a miss, and confirms no earlier read.
 *   <li>Going back to push fetches the versions since that range, and then those that came while
 *       the shard was read.
 *   <li>A client does not end tracking while a fetch of the page is in flight.
 *   <li>Only a read index confirms a transaction. A read may ask for it in its body, and an update
 *       only afterwards.
 *   <li>What is watched, or kept for offline work, stays pushed. So with a cache file no page is
 *       pulled.
 * </ol>
 */
@NullMarked
package dev.keelson.client.internal.cache;

import org.jspecify.annotations.NullMarked;
