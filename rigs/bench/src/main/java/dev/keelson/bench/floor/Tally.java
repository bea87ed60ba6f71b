package dev.keelson.bench.floor;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Adds up what the processes report to the first server. */
final class Tally {
  private final Map<String, Histogram> latencies = new LinkedHashMap<>();
  private int servers;
  private int processes;
  private long cpuNanos;
  private long unanswered;

  static Histogram histogram() {
    return new Histogram(100_000_000, 2);
  }

  static void write(Histogram histogram, ByteBuf out) {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    out.writeInt(histogram.encodeIntoByteBuffer(bytes)).writeBytes(bytes.flip());
  }

  void addServer(long usedNanos) {
    servers++;
    cpuNanos += usedNanos;
  }

  void addWorkstations(ByteBuf report) {
    processes++;
    unanswered += report.readLong();
    for (String kind : List.of("read", "update", "hot_write")) {
      latencies
          .computeIfAbsent(kind, _ -> histogram())
          .add(Histogram.decodeFromByteBuffer(report.readSlice(report.readInt()).nioBuffer(), 0));
    }
  }

  boolean isComplete(Plan plan) {
    return servers == plan.nodes().size() && processes == plan.processes();
  }

  Outcome outcome(Plan plan) {
    long done = latencies.values().stream().mapToLong(Histogram::getTotalCount).sum();
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("committed_per_s", (double) done / plan.seconds());
    figures.put("server_cpu_us_per_tx", cpuNanos / 1e3 / Math.max(1, done));
    latencies.forEach(
        (kind, micros) -> {
          figures.put(kind + "_p50_ms", micros.getValueAtPercentile(50) / 1e3);
          figures.put(kind + "_p99_ms", micros.getValueAtPercentile(99) / 1e3);
        });
    return new Outcome(unanswered == 0 && isComplete(plan), figures);
  }
}
