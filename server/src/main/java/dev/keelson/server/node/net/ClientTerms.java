package dev.keelson.server.node.net;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Offer;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.server.wire.Principal;
import java.util.function.BooleanSupplier;

/**
 * What a client's greeting has settled.
 *
 * @param offered the protocols that the client speaks
 * @param agreed the version of the connection
 * @param offerHasRisen whether the node would now offer a newer version than it did then
 */
record ClientTerms(
    Principal principal,
    ReleaseNumber release,
    Offer.Range offered,
    FormatVersion agreed,
    Codec<Call> calls,
    Codec<Answer> answers,
    BooleanSupplier offerHasRisen) {
  boolean isBehind(FormatVersion cluster) {
    return agreed.clientProtocol() < Math.min(offered.newest(), cluster.clientProtocol());
  }
}
