/** Transactions: attempts, retries, commits, reservations and locks. */
@NullMarked
package dev.keelson.client.internal.txn;

import org.jspecify.annotations.NullMarked;
