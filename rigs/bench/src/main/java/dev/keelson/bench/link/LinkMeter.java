package dev.keelson.bench.link;

/** Measures the network between the workstations and the servers for as long as it is open. */
public interface LinkMeter extends AutoCloseable {
  /** What it has measured since the last call. */
  LinkUse take();

  @Override
  void close();
}
