package dev.keelson.server.node.disk.store;

import java.util.function.LongConsumer;

/** The store's scrub, for the tests of other packages. */
public final class Scrubs {
  private Scrubs() {}

  public static void pass(ObjectStore store, LongConsumer pause) throws InterruptedException {
    new Scrubber(store, pause::accept).pass();
  }
}
