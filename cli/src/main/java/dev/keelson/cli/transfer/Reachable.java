package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.Snapshot;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.util.stream.LongStream;

/** The objects that one object leads to. Their ids are kept in scratch files. */
final class Reachable {
  private static final int BATCH = 1024;

  private final Snapshot snapshot;
  private final Names seen;

  /** First the queue of the walk, and then sorted. */
  private DiskLongs ids;

  Reachable(Snapshot snapshot, long start, Scratch scratch, Reporter reporter) throws IOException {
    this.snapshot = snapshot;
    seen = new Names(scratch);
    ids = scratch.longs();
    add(start);
    scan(
        (_, bytes) -> {
          Document document = SelectedObjects.documentIn(bytes);
          if (document != null) {
            addTargets(document.fields());
          }
          reporter.report(() -> "Found %,d objects".formatted(ids.size()));
        });
    sort(scratch, reporter);
  }

  /** Visits those that exist in id order, which keeps the objects of a page together. */
  void scan(Snapshot.Visitor visitor) {
    for (long next = 0; next < ids.size(); ) {
      long[] batch =
          LongStream.range(next, Math.min(next + BATCH, ids.size())).map(ids::get).toArray();
      next += batch.length;
      snapshot.prefetch(batch);
      for (long id : batch) {
        byte[] bytes = snapshot.get(id);
        if (bytes != null) {
          visitor.visit(id, bytes);
        }
      }
    }
  }

  private void addTargets(JsonNode node) {
    if (Document.isReference(node)) {
      add(Document.target(node));
    } else {
      node.forEach(this::addTargets);
    }
  }

  private void add(long id) {
    if (Ids.isValid(id) && seen.add(Long.toString(id))) {
      ids.add(id);
    }
  }

  /** A merge sort, since it goes through its files in order. */
  private void sort(Scratch scratch, Reporter reporter) throws IOException {
    long size = ids.size();
    DiskLongs merged = scratch.longs();
    while (merged.size() < size) {
      merged.add(0);
    }
    for (long run = 1; run < size; run *= 2) {
      reporter.report(() -> "Sorting %,d ids".formatted(size));
      for (long start = 0; start < size; start += 2 * run) {
        long middle = Math.min(start + run, size);
        long end = Math.min(middle + run, size);
        for (long to = start, left = start, right = middle; to < end; to++) {
          boolean takeLeft = right == end || (left < middle && ids.get(left) < ids.get(right));
          merged.set(to, ids.get(takeLeft ? left++ : right++));
        }
      }
      DiskLongs spare = ids;
      ids = merged;
      merged = spare;
    }
  }
}
