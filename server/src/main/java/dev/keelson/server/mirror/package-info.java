/**
 * The second site. Its nodes follow the log as learners, and keep <i>mirrors</i> of the shards,
 * which count in no quorum and serve nobody.
 *
 * <p>The log holds ids and not values, and neither a ledger nor a replica can go back. So a mirror
 * node first fetches the values of the entries that it has not applied ({@code Tail}, {@code
 * ValueFetcher}). It tells the others of its site how far it holds both, and applies an entry only
 * once most mirrors of every shard hold it ({@code SiteProgress}, I13). The site can then go on
 * from some entry that none of its nodes has passed ({@code TakeOverSteps}).
 *
 * <p>{@code Mirroring} is the node's way in. Without a second site it does nothing.
 */
@NullMarked
package dev.keelson.server.mirror;

import org.jspecify.annotations.NullMarked;
