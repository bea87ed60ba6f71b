package dev.keelson.bench.oo7;

import dev.keelson.bench.oo7.Schema.Assembly;
import dev.keelson.bench.oo7.Schema.AtomicPart;
import dev.keelson.bench.oo7.Schema.CompositePart;
import dev.keelson.bench.oo7.Schema.Connection;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.HashSet;
import java.util.Set;

/** One run of a traversal: plain recursion, depth first, with no hints. */
final class Traversal {
  enum Kind {
    /** Visits every atomic part of every base assembly's components. */
    T1,
    /** Visits only their root parts. */
    T6,
    /** As T1, and swaps x and y in each root part. */
    T2A,
    /** As T1, and swaps them in every atomic part. */
    T2B;

    boolean followsConnections() {
      return this != T6;
    }

    boolean swaps(boolean isRootPart) {
      return this == T2B || (this == T2A && isRootPart);
    }
  }

  private final ObjectView view;
  private final Kind kind;
  private final Set<Ref<AtomicPart>> visited = new HashSet<>();
  private Answer answer = Answer.NONE;

  private Traversal(ObjectView view, Kind kind) {
    this.view = view;
    this.kind = kind;
  }

  /** The view must be a transaction if this kind swaps. */
  static Answer run(ObjectView view, Kind kind, Ref<Assembly> root) {
    var traversal = new Traversal(view, kind);
    traversal.visitAssembly(root);
    return traversal.answer;
  }

  private void visitAssembly(Ref<Assembly> ref) {
    Assembly assembly = view.get(ref);
    assembly.subassemblies().forEach(this::visitAssembly);
    for (Ref<CompositePart> component : assembly.components()) {
      visited.clear();
      visitPart(view.get(component).parts().getFirst());
    }
  }

  private void visitPart(Ref<AtomicPart> ref) {
    if (!visited.add(ref)) {
      return;
    }
    AtomicPart part = view.get(ref);
    answer = answer.plusPart(part.id(), part.x(), part.y());
    if (kind.swaps(visited.size() == 1)) {
      ((ObjectTransaction) view).put(ref, part.swapped());
    }
    if (kind.followsConnections()) {
      for (Ref<Connection> outgoing : part.outgoing()) {
        Connection connection = view.get(outgoing);
        answer = answer.plusLength(connection.length());
        visitPart(connection.to());
      }
    }
  }
}
