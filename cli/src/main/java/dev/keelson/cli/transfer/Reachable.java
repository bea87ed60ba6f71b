package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.AreaBounds;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The objects that one object leads to. Their ids are kept in scratch files. A member brings the
 * definition of its table along, but only a reference to a table brings all its members.
 *
 * <p>A reference out of an area is followed only if it is {@linkplain AreaBounds#isSafe safe}, or
 * leads to an area that the user has named.
 */
final class Reachable {
  private static final int BATCH = 1024;

  private final Snapshot snapshot;
  private final IdSet found;

  /** Those that have been put in the queue. A definition that only members name is not. */
  private final IdSet followed;

  private final DiskLongs queue;
  private final Set<String> namedAreas;

  /** The targets of the references that were not followed. */
  private final IdSet beyond;

  /** Those of them that exist, and that nothing else leads to. */
  private final IdSet withheld;

  private final Map<String, Long> withheldByArea = new TreeMap<>();

  Reachable(
      Snapshot snapshot, long start, Set<String> namedAreas, Scratch scratch, Reporter reporter)
      throws IOException {
    this.snapshot = snapshot;
    this.namedAreas = namedAreas;
    beyond = new IdSet(scratch);
    withheld = new IdSet(scratch);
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
              TableReader.of(snapshot)
                  .forEachMember(
                      id,
                      member -> {
                        if (AreaBounds.isMember(snapshot, id, member)) {
                          add(member);
                        }
                      });
            } else if (document != null) {
              long table = Membership.tableOf(bytes);
              if (Ids.isValid(table) && follows(id, table) && BaseView.mayRead(snapshot, table)) {
                found.add(table);
                document.fields().remove(Membership.FIELD);
              }
              addTargets(id, document.fields());
            }
            reporter.report(() -> "Found %,d objects".formatted(queue.size()));
          });
    }
    scan(
        beyond,
        (id, _) -> {
          if (!found.contains(id)) {
            withheld.add(id);
            withheldByArea.merge(BaseView.areaOf(snapshot, id), 1L, Long::sum);
          }
        });
  }

  /** Visits those that exist in id order, which keeps the objects of a page together. */
  void scan(Snapshot.Visitor visitor) {
    scan(found, visitor);
  }

  private void scan(IdSet ids, Snapshot.Visitor visitor) {
    LongList batch = new LongArrayList();
    ids.forEach(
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

  /** Whether an object exists, and was left out since only an unsafe reference leads to it. */
  boolean isWithheld(long id) {
    return withheld.contains(id);
  }

  List<String> omissions() {
    return Omissions.ofAreas(withheldByArea);
  }

  private void addTargets(long holder, JsonNode node) {
    if (!Document.isReference(node)) {
      node.forEach(child -> addTargets(holder, child));
      return;
    }
    long target = Document.target(node);
    if (!Ids.isValid(target) || follows(holder, target)) {
      add(target);
    } else if (BaseView.mayRead(snapshot, target)) {
      beyond.add(target);
    }
  }

  private boolean follows(long holder, long target) {
    return AreaBounds.isSafe(snapshot, holder, target)
        || namedAreas.contains(BaseView.areaOf(snapshot, target));
  }

  private void add(long id) {
    if (Ids.isValid(id) && BaseView.mayRead(snapshot, id) && followed.add(id)) {
      found.add(id);
      queue.add(id);
    }
  }
}
