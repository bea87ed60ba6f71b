package dev.keelson.client.internal.undo;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastWrites;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Caches past versions of indexes' nodes. A bucket of roots reads as a leaf of names. */
final class PastNodes {
  private static final int MOST_KEPT = 4096;
  private static final int OLDER_AT_ONCE = 256;

  record At(long id, long commit) {}

  /** A version, which was current from its number through another. A deleted node is empty. */
  record Found(long number, long through, Node node) {}

  private final PastReads reads;
  private final Map<Long, NavigableMap<Long, Found>> versions = new HashMap<>();
  private int kept;

  PastNodes(PastReads reads) {
    this.reads = reads;
  }

  @Nullable Found find(At at) {
    Map.Entry<Long, Found> newest = versionsOf(at.id).floorEntry(at.commit);
    return newest != null && newest.getValue().through >= at.commit ? newest.getValue() : null;
  }

  /**
   * Afterwards {@link #find} has these, and may have forgotten any others.
   *
   * @param mayReadAhead whether it may spend a call on each for the versions before it. It does so
   *     only if it has room for more of those than the calls would bring by being shared
   */
  void fetch(Collection<At> wanted, boolean mayReadAhead) {
    if (kept > MOST_KEPT) {
      versions.clear();
      kept = 0;
    }
    int older = Math.min(OLDER_AT_ONCE, MOST_KEPT / 2 / Math.max(1, wanted.size()));
    boolean withOlder = mayReadAhead && older > wanted.size();
    PastWrites writes = new PastWrites(reads, (commit, id, before, then) -> add(id, commit, then));
    for (At at : wanted) {
      if (withOlder && find(at) == null) {
        fetchWithOlder(at, older);
      }
      if (find(at) == null) {
        writes.askOnlyAfter(at.commit, at.id);
      }
    }
    writes.finish();
  }

  private void fetchWithOlder(At at, int count) {
    Request request = new Request.Versions(at.id, at.commit, count);
    long through = at.commit;
    for (Version version : reads.call(at.commit, request, Reply.Scanned.class).versions()) {
      Copy copy = Copy.of(version, null);
      if (!copy.isWithheld()) {
        add(at.id, through, copy);
      }
      through = version.number() - 1;
    }
  }

  private void add(long id, long through, Copy copy) {
    Found known = versionsOf(id).get(copy.number());
    if (known == null || known.through < through) {
      Node node = known == null ? decode(id, copy.value()) : known.node;
      versionsOf(id).put(copy.number(), new Found(copy.number(), through, node));
      kept += known == null ? 1 : 0;
    }
  }

  private NavigableMap<Long, Found> versionsOf(long id) {
    return versions.computeIfAbsent(id, unused -> new TreeMap<>());
  }

  private static Node decode(long id, byte @Nullable [] value) {
    if (!BaseView.isObject(id)) {
      Node.Builder names = new Node.Builder(0, 0);
      new TreeMap<>(Undo.rootsIn(value)).forEach(names::add);
      return names.build();
    } else if (value == null || !IndexNodes.isNode(value)) {
      return Node.EMPTY;
    }
    StoredForms forms = StoredForms.installed();
    return forms.nodes(forms.typeOf(value)).decode(value);
  }
}
