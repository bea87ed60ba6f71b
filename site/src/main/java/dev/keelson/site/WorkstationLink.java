package dev.keelson.site;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;

/** A workstation's connection to a site node. Answers arrive in order, or the connection ends. */
public interface WorkstationLink {
  /** Hears from one workstation, on any thread. */
  interface Listener {
    void onCall(Call call);

    void onClosed();
  }

  /** The name in the workstation's certificate. */
  String name();

  /** The name of that certificate's key, which can be revoked by itself; or empty. */
  default String key() {
    return "";
  }

  /** Queues an answer, without waiting. */
  void send(Answer answer);

  /** Runs a task on any thread once the answers so far have left, unless the connection ends. */
  void afterSent(Runnable task);

  /** Ends the connection, without waiting. */
  void close();
}
