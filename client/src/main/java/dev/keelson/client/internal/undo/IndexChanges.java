package dev.keelson.client.internal.undo;

import dev.keelson.client.History;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.EntryDifference;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the nodes that a commit changed by index. A node that it wrote names its index, and one
 * that it deleted was under another that it changed.
 *
 * @param covered the nodes that the differences stand for. The others are those of deleted indexes.
 */
record IndexChanges(Collection<EntryDifference> differences, Set<Long> covered) {
  /** Empty if the commit's nodes do not say enough: release 0.4.0 or the byte layer wrote them. */
  static Optional<IndexChanges> of(List<History.Change> nodes, StoredForms forms) {
    Map<Long, History.Change> deleted = new HashMap<>();
    nodes.stream()
        .filter(node -> node.after() == null)
        .forEach(node -> deleted.put(node.id(), node));
    Map<IndexId, EntryDifference> differences = new LinkedHashMap<>();
    Set<Long> covered = new HashSet<>();
    for (History.Change change : nodes) {
      if (change.after() instanceof byte[] value) {
        if (!IndexNodes.isNode(value)
            || (change.before() != null && !IndexNodes.isNode(change.before()))) {
          return Optional.empty();
        }
        String type = forms.typeOf(value);
        StoredForms.Nodes form = forms.nodes(type);
        Node after = form.decode(value);
        boolean isNewAndEmpty = change.before() == null && after.size() == 0;
        if (after.root() == 0 && !isNewAndEmpty) {
          return Optional.empty();
        }
        IndexId index = new IndexId(after.root() == 0 ? change.id() : after.root(), type);
        add(
            differences.computeIfAbsent(index, EntryDifference::new),
            change,
            after,
            form,
            deleted,
            covered);
      }
    }
    differences.values().forEach(EntryDifference::complete);
    return Optional.of(new IndexChanges(differences.values(), covered));
  }

  /** Adds a node, and the deleted ones that were under it. */
  private static void add(
      EntryDifference difference,
      History.Change change,
      @Nullable Node after,
      StoredForms.Nodes form,
      Map<Long, History.Change> deleted,
      Set<Long> covered) {
    Node before = change.before() instanceof byte[] value ? form.decode(value) : null;
    difference.add(change.id(), before, after);
    covered.add(change.id());
    for (int i = 0; before != null && !before.isLeaf() && i < before.size(); i++) {
      if (deleted.remove(before.id(i)) instanceof History.Change child) {
        add(difference, child, null, form, deleted, covered);
      }
    }
  }
}
