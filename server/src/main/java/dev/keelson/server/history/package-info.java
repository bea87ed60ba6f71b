/**
 * A node's versions: the recent ones in memory, the older ones in files, and the record of commits.
 * It keeps what the ledger's horizon and pins need, and fetches what it lacks of that from peers.
 *
 * <p>The history takes about as much disk as was written, plus 20 bytes a version and 60 a commit.
 * A checkpoint's history file shares the store's table by a hard link, and has an object's older
 * versions as differences. The records of commits are kept as the versions of one more shard.
 *
 * <p>A node drops its oldest history when only a twentieth of its disk is left for writes, unless
 * the disk would be full even without any. The horizon passes such a loss once no replica has that
 * part, or most have had no room for it for five minutes. What pins hold does not count towards the
 * history's share of the disk, and a node's downtime does not count towards its age.
 */
@NullMarked
package dev.keelson.server.history;

import org.jspecify.annotations.NullMarked;
