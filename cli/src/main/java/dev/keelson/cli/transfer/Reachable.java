package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.stream.LongStream;

/**
 * The objects that one object leads to. Their ids are kept in scratch files. A member brings the
 * definition of its table along, but only a reference to a table brings all its members.
 */
final class Reachable {
  private static final int BATCH = 1024;

  private final Snapshot snapshot;
  private final IdSet found;

  /** Those that have been put in the queue. A definition that only members name is not. */
  private final IdSet followed;

  private final DiskLongs queue;

  Reachable(Snapshot snapshot, long start, Scratch scratch, Reporter reporter) throws IOException {
    this.snapshot = snapshot;
    found = new IdSet(scratch);
    followed = new IdSet(scratch);
    queue = scratch.longs();
    var _ = snapshot.version(start); // It throws if this is denied.
    add(start);
    for (long next = 0; next < queue.size(); ) {
      long[] batch =
          LongStream.range(next, Math.min(next + BATCH, queue.size())).map(queue::get).toArray();
      next += batch.length;
      read(
          batch,
          (id, bytes) -> {
            Document document = SelectedObjects.documentIn(bytes);
            if (Membership.isDefinition(bytes)) {
              TableReader.of(snapshot).forEachMember(id, this::add);
            } else if (document != null) {
              long table = Membership.tableOf(bytes);
              if (Ids.isValid(table)) {
                found.add(table);
                document.fields().remove(Membership.FIELD);
              }
              addTargets(document.fields());
            }
            reporter.report(() -> "Found %,d objects".formatted(queue.size()));
          });
    }
  }

  /** Visits those that exist in id order, which keeps the objects of a page together. */
  void scan(Snapshot.Visitor visitor) {
    LongList batch = new LongArrayList();
    found.forEach(
        id -> {
          batch.add(id);
          if (batch.size() == BATCH) {
            read(batch.toLongArray(), visitor);
            batch.clear();
          }
        });
    read(batch.toLongArray(), visitor);
  }

  private void read(long[] batch, Snapshot.Visitor visitor) {
    snapshot.prefetch(batch);
    for (long id : batch) {
      byte[] bytes = snapshot.get(id);
      if (bytes != null) {
        visitor.visit(id, bytes);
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
    if (Ids.isValid(id) && BaseView.mayRead(snapshot, id) && followed.add(id)) {
      found.add(id);
      queue.add(id);
    }
  }
}
