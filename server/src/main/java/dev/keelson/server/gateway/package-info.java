/**
 * The gateway: one session for each connected workstation. All of its state is soft, and a session
 * is never resumed.
 *
 * <p>A workstation is referred to the <i>home</i> of the pages that it writes, where its
 * neighbours' values are at hand. It holds back its calls for the move, and then stays for some
 * seconds, or up to a minute if it keeps moving. From six nodes up, the leader is nobody's home.
 *
 * <p>A <i>refresh</i> is answered at once, with what the gateway has seen. Unlike a read index it
 * proves nothing about the present, which is enough for an update, since that is validated.
 *
 * <p>Changes travel on answers, and only a watch causes a message of its own. So a hot object costs
 * its shard at most one read per gateway and version, and costs an idle holder nothing. A commit
 * that would tell one gateway's workstations of over a million changes ends their sessions instead.
 *
 * <p>A change travels as a <i>difference</i> if its holders times its length make comparing
 * worthwhile. Each step names its base and has a checksum of its result, and steps are chained for
 * a holder that is several versions behind. A copy that a step does not fit is fetched whole. A
 * gateway without a replica asks one for the difference.
 */
@NullMarked
package dev.keelson.server.gateway;

import org.jspecify.annotations.NullMarked;
