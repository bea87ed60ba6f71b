package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Fetches what any number of commits did to chosen objects, many in one call. */
public final class PastWrites {
  /** So that all small values fit one answer. */
  private static final int AT_ONCE = Limits.FETCH_BYTES / Limits.SMALL_OBJECT_BYTES / 2;

  public interface Visitor {
    void accept(long commit, long id, Copy before, Copy after);
  }

  private record At(long id, long commit) {}

  /** Asks for an object's versions as of two commits. */
  private record Question(long id, long before, long commit) {}

  private final PastReads reads;
  private final Visitor visitor;
  private final List<Question> waiting = new ArrayList<>();

  /** The visitor is told in the order of asking, and of the last ones only by {@link #finish}. */
  public PastWrites(PastReads reads, Visitor visitor) {
    this.reads = reads;
    this.visitor = visitor;
  }

  public void ask(long commit, long id) {
    add(new Question(id, commit - 1, commit));
  }

  /** Asks only for the version as of a commit, which the visitor is given twice. */
  public void askOnlyAfter(long commit, long id) {
    add(new Question(id, commit, commit));
  }

  private void add(Question question) {
    waiting.add(question);
    if (waiting.size() == AT_ONCE) {
      finish();
    }
  }

  public void finish() {
    if (waiting.isEmpty()) {
      return;
    }
    Map<Long, TreeMap<Long, Version>> found = new HashMap<>();
    for (Version version : fetch()) {
      found.computeIfAbsent(version.id(), id -> new TreeMap<>()).put(version.number(), version);
    }
    for (Question write : waiting) {
      TreeMap<Long, Version> versions = found.getOrDefault(write.id, new TreeMap<>());
      visitor.accept(
          write.commit,
          write.id,
          copyAt(versions, write.id, write.before),
          copyAt(versions, write.id, write.commit));
    }
    waiting.clear();
  }

  private List<Version> fetch() {
    TreeSet<At> wanted =
        new TreeSet<>(Comparator.comparingLong(At::id).thenComparingLong(at -> -at.commit));
    waiting.forEach(write -> wanted.add(new At(write.id, write.commit)));
    waiting.forEach(write -> wanted.add(new At(write.id, write.before)));
    long[] numbers = wanted.stream().mapToLong(At::commit).toArray();
    var request =
        new Request.VersionsAt(
            wanted.stream().mapToLong(At::id).toArray(),
            numbers,
            (int) Math.min(Limits.FETCH_BYTES, reads.cache().budget.changesBytes / 4));
    long oldest = wanted.stream().mapToLong(At::commit).min().orElseThrow();
    return reads.call(oldest, request, Reply.Scanned.class).versions();
  }

  private Copy copyAt(NavigableMap<Long, Version> versions, long id, long commit) {
    Map.Entry<Long, Version> newest = versions.floorEntry(commit);
    if (newest == null) {
      return Copy.NEVER_USED;
    }
    return newest.getValue().kind() == Version.Kind.WITHHELD
        ? reads.objects(commit, id).getOrDefault(id, Copy.NEVER_USED)
        : Copy.of(newest.getValue(), null);
  }
}
