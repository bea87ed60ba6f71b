/**
 * Transactions: attempts, retries, commits, reservations and locks.
 *
 * <p>{@link dev.keelson.client.internal.txn.Runner} runs a body in attempts. An {@code Attempt}
 * reads, an {@code UpdateAttempt} reads beneath its own writes, and a {@code Tx} writes. {@code
 * Committer} sends the commit.
 *
 * <p>A long transaction moves its snapshot forward if nothing that it read has a newer version. So
 * it may stay open for hours, while the servers keep only seconds of changes in memory.
 *
 * <p>A read that meets a pulled page moves its snapshot back to the old copy, if all that it has
 * read was current there too. It then sends the fetch with its read index and runs again, for one
 * round trip in all. Otherwise it sends both at once, and its commit is a second round trip to the
 * gateway alone.
 *
 * <p>An update that has lost twice on one object reserves what conflicted, what is hot and what it
 * writes. After four losses, or a loss after computing for over 8 ms, it reserves all that it used.
 * One that computes for over 10 s reserves nothing, and fails at its second loss. Read-only
 * transactions and {@code begin} never reserve.
 */
@NullMarked
package dev.keelson.client.internal.txn;

import org.jspecify.annotations.NullMarked;
