package dev.keelson.client.internal.editing.log;

import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.TreeWriter;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps an {@link EditLog} within one transaction's limits. The nodes that a save writes are known
 * only then, so they are estimated, with room for splits, joins and parents.
 */
public final class SaveSize {
  /** A leaf that is changed may split or take in its neighbour. */
  private static final int NODES_A_LEAF = 2;

  /** A reference, and the head of a key. */
  private static final int ENTRY_BYTES = 14;

  /** The most that a key other than text or a long number takes. */
  private static final int KEY_BYTES = 40;

  private static final int SUM_BYTES = 40;

  // The least that a member is taken to add to its table's indexes, beside the leaves that it
  // changes.
  private static final int KEYS_A_MEMBER = 4;
  private static final int INDEX_BYTES_A_MEMBER = 512;

  private final PageMasks reads = new PageMasks();

  /** The leaves and sums that are changed. */
  private final PageMasks parts = new PageMasks();

  private final Set<String> messages = new LinkedHashSet<>();
  private int readCount;
  private int writes;
  private int keys;
  private long bytes;
  private int messageChars;

  boolean isRead(long id) {
    return reads.contains(id);
  }

  /** The edits' distinct messages and then a save's own, one a line. */
  public String messagesAnd(String last) {
    return Stream.concat(messages.stream(), Stream.of(last))
        .filter(message -> !message.isEmpty())
        .distinct()
        .collect(Collectors.joining("\n"));
  }

  /** Counts an edit that is about to join the log, or else throws and changes nothing. */
  void add(RecordedEdit edit, UnsavedObjects objects, UnsavedStructures structures) {
    int totalReads = readCount + countNew(edit.reads) + countNew(edit.objects.nodes());
    int totalWrites = writes;
    int totalKeys = keys;
    long totalBytes = bytes;
    int members = 0;
    for (Write write : edit.objects.writes()) {
      UnsavedObjects.State replaced = objects.latest(write.id());
      totalWrites += replaced == null ? 1 : 0;
      if (replaced == null && Membership.tableOf(write.value()) != 0) {
        members++;
      }
      totalBytes += write.value().length - (replaced == null ? 0 : replaced.value().length);
    }
    Step.Growth growth = edit.growth;
    totalKeys += Math.max(KEYS_A_MEMBER * members, growth.entries());
    totalBytes +=
        Math.max(
            (long) INDEX_BYTES_A_MEMBER * members,
            ((long) ENTRY_BYTES * growth.entries() + growth.keyBytes()) * 5 / 4);
    PageMasks newParts = new PageMasks();
    for (var index : edit.indexes.entrySet()) {
      for (var leaf : index.getValue().leaves().entrySet()) {
        if (!parts.contains(leaf.getKey())) {
          newParts.add(leaf.getKey());
          totalWrites += NODES_A_LEAF;
          totalBytes += (long) NODES_A_LEAF * leaf.getValue();
        }
      }
      for (Object key : index.getValue().changed().keySet()) {
        if (structures.find(index.getKey(), key, Integer.MAX_VALUE) == null) {
          totalKeys++;
          totalBytes += (ENTRY_BYTES + storedBytes(key)) * 5 / 4;
        }
      }
    }
    for (long sum : edit.added.keySet()) {
      if (!parts.contains(sum)) {
        newParts.add(sum);
        totalWrites++;
        totalBytes += SUM_BYTES;
      }
    }
    if (!fits(totalReads, totalWrites, totalKeys, totalBytes)) {
      throw tooLarge();
    }
    addMessage(edit.objects.message());
    reads.addAll(edit.reads);
    reads.addAll(edit.objects.nodes());
    parts.addAll(newParts);
    readCount = totalReads;
    writes = totalWrites;
    keys = totalKeys;
    bytes = totalBytes;
  }

  /**
   * Whether the save can also use up so many seals, and sign its {@link IdempotencyKeys receipt}.
   */
  public boolean hasRoomForSeals(int seals) {
    return fits(
        readCount + seals + IdempotencyKeys.READS,
        writes + seals + IdempotencyKeys.WRITES,
        keys,
        bytes);
  }

  /** Whether the save can also delete so many objects. */
  public boolean hasRoomToDelete(int objects) {
    return fits(readCount + objects, writes + objects, keys, bytes);
  }

  public static LimitExceededException tooLarge() {
    return new LimitExceededException(
        ("A session's edits read at most %d objects, and write at most %d objects and %d bytes,"
                + " the nodes of indexes and the session's bookkeeping included. Save it first.")
            .formatted(
                Limits.TRANSACTION_READS, Limits.TRANSACTION_WRITES, Limits.TRANSACTION_BYTES));
  }

  private static boolean fits(int reads, int writes, int keys, long bytes) {
    return reads <= Limits.TRANSACTION_READS
        && writes + keys / TreeWriter.MIN_ENTRIES <= Limits.TRANSACTION_WRITES
        && bytes <= Limits.TRANSACTION_BYTES;
  }

  private void addMessage(String message) {
    if (message.isEmpty() || messages.contains(message)) {
      return;
    } else if (messageChars + message.length() + 1 > Limits.SESSION_MESSAGE_CHARS) {
      throw new LimitExceededException(
          ("The distinct messages of a session's edits have at most %d characters together. This"
                  + " edit was not made. Save the session first.")
              .formatted(Limits.SESSION_MESSAGE_CHARS));
    }
    messages.add(message);
    messageChars += message.length() + 1;
  }

  private int countNew(ObjectSet objects) {
    int count = 0;
    for (int i = 0; i < objects.pageCount(); i++) {
      count += Long.bitCount(objects.mask(i) & ~reads.maskOf(objects.page(i)));
    }
    return count;
  }

  private static long storedBytes(Object key) {
    return switch (key) {
      case String text -> text.chars().map(c -> c < 0x80 ? 1 : 3).sum();
      case Long whole -> Long.BYTES;
      case Integer whole -> Integer.BYTES;
      case Number other -> Math.max(KEY_BYTES, other.toString().length());
      default -> KEY_BYTES;
    };
  }
}
