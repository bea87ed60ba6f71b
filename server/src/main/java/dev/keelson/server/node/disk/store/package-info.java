/**
 * The log-structured merge store of checkpointed objects. Start at {@link ObjectStore}.
 *
 * <p>A checkpoint writes each object's newest version as one sorted file, and the ledger as
 * another. What is undecided is logged again, and the older log is discarded.
 *
 * <p>Each <i>extent</i> of 4,096 pages has its own stack of sorted runs, whose indexes hold each
 * page's slot mask and highest commit number. Merges go an extent at a time, so they need little
 * room. They stay within a <i>tier</i>, the runs between two snapshots, so they never change what a
 * snapshot shows. They rewrite an object up to three times, and keep waste down to a fifth as the
 * disk fills. They go little faster than checkpoints come: see {@link MergePace}. When they fall
 * far behind, each checkpoint waits for a share of merging that rises with the lag.
 *
 * <p>A deleted id is kept with its commit number, so that a cached copy of any age is found to be
 * stale. Copying a shard copies those ids too.
 *
 * <p>The indexes take 0.04% of the data after a load, and up to 0.75% if all of it keeps changing.
 * There is one run for each 100 MB in the first case, and some fifty in the second.
 */
@NullMarked
package dev.keelson.server.node.disk.store;

import org.jspecify.annotations.NullMarked;
