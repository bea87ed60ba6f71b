package dev.keelson.server.host;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.wire.Principal;

/** A client's connection. Answers arrive in order, or the connection ends. */
public interface ClientLink {
  /** Hears from one client. Nothing follows {@link #onClosed}. */
  interface Listener {
    void onCall(Call call);

    /** Part of a large call has arrived, so the client is not silent. */
    void onProgress();

    void onClosed();
  }

  Principal principal();

  /** The release of the client's library. */
  default ReleaseNumber release() {
    return ReleaseNumber.CURRENT;
  }

  /** Whether the connection is on an older protocol than its client and such a cluster share. */
  default boolean isBehind(FormatVersion cluster) {
    return false;
  }

  /** Where the connection comes from, for operators. */
  default String address() {
    return "";
  }

  /** Queues an answer. A client that lets too many bytes pile up is disconnected. */
  void send(Answer answer);

  /** Releases the credit once all that has been sent so far has left the node's memory. */
  default void releaseWhenSent(Credits.Claim credit) {
    credit.release();
  }

  /** Releases an unanswered call's credit, since another bound now covers its memory. */
  default void releaseCredit(long call) {}

  /** Ends the connection, after what was sent if that can be done at once. */
  void close();
}
