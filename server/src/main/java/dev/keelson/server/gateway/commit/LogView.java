package dev.keelson.server.gateway.commit;

/** What a gateway has heard of the sequencer's log. */
public interface LogView {
  long term();

  /** The leader as far as this node knows, or 0. */
  int leader();

  /** Runs the task in a later step, once the gateway's feed has reached this index of the log. */
  void whenApplied(long index, Runnable task);
}
