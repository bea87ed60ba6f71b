/**
 * A commit's way through its gateway: admission, staging at the replicas, and the sequencer's
 * decision. It knows the rest of the gateway only as {@link
 * dev.keelson.server.gateway.commit.Writer} and {@link dev.keelson.server.gateway.commit.LogView}.
 *
 * <p>Replicas answer both the sequencer and the gateway. The gateway counts the quorums itself, and
 * only then asks for a decision, if the commit is large, if replicas have not been prompt, or if
 * the sequencer has not heard them in time.
 *
 * <p>Each replica is sent a bulk commit at its own pace. Its staged writes begin to age once a
 * majority has been sent them all, and only a restart after that voids them. A bulk commit takes no
 * credit while one of its shards lacks a quorum, and waits for none from a slow node if the others
 * make a quorum.
 */
@NullMarked
package dev.keelson.server.gateway.commit;

import org.jspecify.annotations.NullMarked;
