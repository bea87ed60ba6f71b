package dev.keelson.client.internal.work;

import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.table.CopyJournal;
import dev.keelson.client.internal.table.CopyJournal.Run;
import dev.keelson.client.internal.txn.WriteGuard;
import dev.keelson.protocol.Ids;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The objects that the library stores for itself, as of one commit: <b>those that a {@linkplain
 * ReservedRoots reserved root} leads to.</b> They are alternatives, and the journals of unfinished
 * imports, copies and restores. No bytes are reserved, so an application may store a value that
 * looks the same. A table's own objects are told by their types, in {@code Membership}.
 */
public final class Bookkeeping {
  /** Refuses an application's writes to them. */
  public static final WriteGuard GUARD =
      new WriteGuard() {
        @Override
        public boolean isSuspect(long id, byte[] bytes, int from, int to) {
          return begins(bytes, from, to, ALTERNATIVE)
              || begins(bytes, from, to, RESTORE_MARK)
              || ImportEntry.isOne(bytes, from, to)
              || SealFormat.isOne(id, bytes, from, to)
              || CopyJournal.isOne(id, bytes, from, to);
        }

        @Override
        public @Nullable String ownerOf(
            long id, Map<String, Long> roots, LongFunction<byte @Nullable []> values) {
          return new Bookkeeping(roots, values).ownerOf(id);
        }
      };

  private static final byte[] ALTERNATIVE =
      Arrays.copyOf(WorkFormat.begin().toArray(), WorkFormat.BYTES - 1);
  private static final byte[] RESTORE_MARK = "{\"backups\":".getBytes(StandardCharsets.US_ASCII);

  private static final String RESTORE = "a restore";

  private record Filled(Run run, String load) {}

  private final LongFunction<byte @Nullable []> values;

  /** By the id of a journal's object, the load that it belongs to. */
  private final Map<Long, String> journals = new HashMap<>();

  /** By their first, the pages that loads are filling. */
  private final NavigableMap<Long, Filled> filled = new TreeMap<>();

  /** The alternatives' names by the ids of their heads, also of heads that are deleted. */
  private final Map<Long, String> alternatives = new HashMap<>();

  private long directory;
  private boolean isRestoring;

  /**
   * @param values gives the objects' values as of the same commit as the roots
   */
  public Bookkeeping(Map<String, Long> roots, LongFunction<byte @Nullable []> values) {
    this.values = values;
    roots.forEach(
        (name, id) -> {
          if (ReservedRoots.contains(name) && valueOf(id) instanceof byte[] value) {
            add(name, id, value);
          }
        });
  }

  /** The load whose journal this object is part of. */
  @Nullable String loadRecordedIn(long id) {
    return journals.get(id);
  }

  /** The unfinished load that fills this object's page. */
  @Nullable String loadFilling(long id) {
    if (isRestoring) {
      return RESTORE;
    }
    Map.Entry<Long, Filled> below = filled.floorEntry(Ids.page(id));
    return below != null && Ids.page(id) - below.getKey() < below.getValue().run.pages()
        ? below.getValue().load
        : null;
  }

  /** Whether a load has this object in its journal, or fills its page. */
  public boolean isOfLoad(long id) {
    return loadRecordedIn(id) != null || loadFilling(id) != null;
  }

  /** Whether it is the head of an alternative, or the list of those. */
  public boolean listsAlternative(long id) {
    return alternatives.containsKey(id) || isDirectory(id);
  }

  /** The name of the alternative that has, or last had, this head. */
  @Nullable String alternativeWithHead(long id) {
    return alternatives.get(id);
  }

  /** The list of alternatives, and the objects of each. */
  public Set<Long> ofAlternatives() {
    Set<Long> ids = new HashSet<>(alternatives.keySet());
    ids.add(directory);
    for (long id : alternatives.keySet()) {
      if (valueOf(id) instanceof byte[] head) {
        Arrays.stream(Alternatives.head(head).chunks()).forEach(ids::add);
      }
    }
    return ids;
  }

  boolean isDirectory(long id) {
    return id == directory;
  }

  private @Nullable String ownerOf(long id) {
    if (loadRecordedIn(id) instanceof String load) {
      return "the journal of " + load;
    } else if (isDirectory(id)) {
      return "the list of alternatives";
    } else if (SealFormat.isOne(id, valueOf(id))) {
      return "the record of saved sessions";
    }
    for (Map.Entry<Long, String> each : alternatives.entrySet()) {
      if (each.getKey() == id
          || (valueOf(each.getKey()) instanceof byte[] head
              && Arrays.stream(Alternatives.head(head).chunks()).anyMatch(chunk -> chunk == id))) {
        return "the alternative \"" + each.getValue() + '"';
      }
    }
    return null;
  }

  private void add(String root, long id, byte[] value) {
    if (root.equals(ReservedRoots.ALTERNATIVES) && begins(value, 0, value.length, ALTERNATIVE)) {
      directory = id;
      alternatives.putAll(Alternatives.namesByHead(id, value));
    } else if (root.equals(ReservedRoots.UNFINISHED_RESTORE)
        && begins(value, 0, value.length, RESTORE_MARK)) {
      journals.put(id, RESTORE);
      isRestoring = true;
    } else if (root.startsWith(ReservedRoots.UNFINISHED_IMPORT)
        && ImportEntry.isOne(value, 0, value.length)) {
      addImport(id, new ImportEntry(value));
    } else if (root.startsWith(ReservedRoots.LOAD_NOTICE)) {
      journals.put(id, "an import or a copy");
    } else if (root.startsWith(ReservedRoots.UNFINISHED_COPY)
        && CopyJournal.isOne(id, value, 0, value.length)) {
      journals.put(id, "a copy");
      CopyJournal journal = CopyJournal.decode(id, value);
      if (journal.state() != CopyJournal.State.COMPLETE) {
        journal.runs().forEach(run -> filled.put(run.firstPage(), new Filled(run, "a copy")));
      }
    }
  }

  private void addImport(long id, ImportEntry head) {
    String load = "an import";
    journals.put(id, load);
    long next = head.target("latest");
    while (valueOf(next) instanceof byte[] value
        && ImportEntry.isOne(value, 0, value.length)
        && journals.put(next, load) == null) {
      ImportEntry list = new ImportEntry(value);
      if (!head.isComplete()) {
        list.pages().forEach(run -> filled.put(run.firstPage(), new Filled(run, load)));
      }
      next = list.target("earlier");
    }
  }

  private byte @Nullable [] valueOf(long id) {
    return Ids.isValid(id) ? values.apply(id) : null;
  }

  private static boolean begins(byte[] bytes, int from, int to, byte[] start) {
    return to - from >= start.length
        && bytes[from] == start[0]
        && Arrays.equals(bytes, from, from + start.length, start, 0, start.length);
  }
}
