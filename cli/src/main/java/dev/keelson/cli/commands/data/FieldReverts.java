package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.client.History.Change;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Revert;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.ForeignCbor;
import dev.keelson.objects.internal.merge.FieldMerge;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes back changes of records by field in one run of a transaction, and tells what it did. */
final class FieldReverts implements Revert.Merge {
  private record Field(long id, String name) {}

  private final Transaction tx;

  /** Each object that the commits changed, as the transaction found it. */
  private final Map<Long, byte @Nullable []> found = new TreeMap<>();

  private final Map<Field, String> conflicts = new LinkedHashMap<>();

  FieldReverts(Transaction tx) {
    this.tx = tx;
  }

  @Override
  public boolean revert(long commit, Change change) {
    long id = change.id();
    byte[] present = tx.get(id);
    if (!found.containsKey(id)) {
      found.put(id, present);
    }
    Document before = recordIn(change.before());
    Document after = recordIn(change.after());
    Document now = recordIn(present);
    if (before == null || after == null || !before.type().equals(after.type())) {
      return false;
    } else if (present == null) {
      conflicts.putIfAbsent(
          new Field(id, ""), "object %d has been deleted since commit %d".formatted(id, commit));
      return true;
    } else if (now != null && now.type().equals(after.type())) {
      FieldMerge merge = new FieldMerge(List.of(after), before, now);
      for (String name : merge.conflicts()) {
        conflicts.putIfAbsent(
            new Field(id, name),
            "object %d, %s: commit %d changed %s to %s, and it has become %s"
                .formatted(
                    id, name, commit, text(before, name), text(after, name), text(now, name)));
      }
      Document merged = merge.result(_ -> now);
      // A colleague's value stays, also if an earlier one of these commits happens to have set it.
      for (String name : merge.fields()) {
        if (conflicts.containsKey(new Field(id, name))) {
          if (now.fields().has(name)) {
            merged.fields().set(name, now.fields().get(name));
          } else {
            merged.fields().remove(name);
          }
        }
      }
      boolean isExact = Arrays.equals(present, change.after()) && merged.equals(before);
      ((Tx) tx).system().restore(id, isExact ? change.before() : merged.encode());
      return true;
    }
    return false;
  }

  List<String> conflicts() {
    return List.copyOf(conflicts.values());
  }

  /** A line for each field or object that now differs from what the transaction found. */
  List<String> changes() {
    List<String> lines = new ArrayList<>();
    found.forEach(
        (id, old) -> {
          byte[] next = tx.get(id);
          byte[] either = old == null ? next : old;
          if (Arrays.equals(old, next)
              || (Membership.isInternal(either) && !Membership.isDefinition(either))) {
            return;
          }
          String name = "Object %d, %s".formatted(id, ObjectNames.typeOf(either));
          Document from = recordIn(old);
          Document to = recordIn(next);
          if (from != null && to != null) {
            for (String field : new FieldMerge(List.of(), to, from).fields()) {
              if (!text(from, field).equals(text(to, field))) {
                lines.add(
                    "%s, %s: %s -> %s".formatted(name, field, text(from, field), text(to, field)));
              }
            }
          } else {
            lines.add(name + (old == null ? ": returns" : next == null ? ": goes" : ": goes back"));
          }
        });
    return lines;
  }

  /** Null unless it is an application's record that can be rewritten without loss. */
  private static @Nullable Document recordIn(byte @Nullable [] value) {
    return value != null
            && !ObjectNames.typeOf(value).matches("(?s)\\(.*|.*<.*")
            && ForeignCbor.firstLoss(value) == null
        ? Document.decode(value)
        : null;
  }

  private static String text(Document document, String field) {
    return document.fields().has(field) ? LineWriter.json(document.fields().get(field)) : "nothing";
  }
}
