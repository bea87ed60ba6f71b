/**
 * The connection to a gateway: calls, fail-over, heartbeats, and answers applied to the cache.
 *
 * <p>The rest of the client uses {@code Session}, and {@code Caller} to repeat a call. A call waits
 * in the {@code CallQueue} and leaves over the {@code Connection}. The {@code AnswerApplier} gives
 * its answer to the cache and then to the caller. {@code Failover} chooses the gateway, and {@code
 * Handshake} opens a session there. The {@code Ticker} drives fail-over and the {@code Heartbeats}.
 * One lock guards them all, and the {@code ConnectionGuard} keeps an error under it from doing
 * harm.
 *
 * <p>A client follows another database identity only once a majority of the nodes that it knew
 * answer with it (I10).
 *
 * <p>It hears of revoked nodes from its credentials, and from its gateway as a session opens and at
 * each revocation. Before it trusts a node it asks up to five others, for at most 2 s, unless one
 * has answered in the last 5 s. While it hears only its gateway, it asks one other node every 10 s.
 * It keeps the answers in {@code revoked-nodes.heard}, beside its credentials.
 */
@NullMarked
package dev.keelson.client.internal.session;

import org.jspecify.annotations.NullMarked;
