package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.objects.Document;
import java.util.HashSet;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Sorts an imported {@code RefSet} again, since it is ordered by its members' ids and those are
 * new. The tree keeps its shape: the members are dealt out to the same leaves in their new order.
 */
final class SetSorter {
  private static final String NODE_TYPE = "Index<Ref>";

  /** Takes the new bytes of a node. */
  interface Nodes {
    void put(long id, byte[] value);
  }

  private final Graph graph;
  private final LongUnaryOperator ids;
  private final Nodes sorted;

  /**
   * @param ids gives the database's id of an object of the graph
   */
  SetSorter(Graph graph, LongUnaryOperator ids, Nodes sorted) {
    this.graph = graph;
    this.ids = ids;
    this.sorted = sorted;
  }

  /** Whether this object of the graph is the top node of a set that has had members. */
  static boolean isRoot(long object, Document document) {
    return document.type().equals(NODE_TYPE)
        && document.fields().path("root").equals(Document.reference(object));
  }

  void sort(long root) {
    LongStream.Builder members = LongStream.builder();
    collect(root, Integer.MAX_VALUE, new HashSet<>(), members);
    long[] inOrder = members.build().sorted().toArray();
    for (int i = 1; i < inOrder.length; i++) {
      if (inOrder[i] == inOrder[i - 1]) {
        throw malformed(root);
      }
    }
    rewrite(root, LongStream.of(inOrder).iterator());
  }

  private void collect(long node, int parentHeight, Set<Long> met, LongStream.Builder members) {
    byte[] bytes = graph.bytes(node, LongUnaryOperator.identity());
    Document document = Document.isDocument(bytes) ? Document.decode(bytes) : null;
    int height = document == null ? -1 : heightOf(document);
    if (document == null
        || !document.type().equals(NODE_TYPE)
        || height < 0
        || height >= Math.min(parentHeight, Long.SIZE)
        || !met.add(node)) {
      throw malformed(node);
    }
    for (JsonNode ref : document.fields().path("refs")) {
      if (!Document.isReference(ref)) {
        throw malformed(node);
      } else if (height == 0) {
        members.add(ids.applyAsLong(Document.target(ref)));
      } else {
        collect(Document.target(ref), height, met, members);
      }
    }
  }

  /** Returns the node's first key. */
  private long rewrite(long node, PrimitiveIterator.OfLong members) {
    Document document = Document.decode(graph.bytes(node, LongUnaryOperator.identity()));
    JsonNode oldRefs = document.fields().path("refs");
    ArrayNode keys = document.fields().putArray("keys");
    ArrayNode refs = document.fields().putArray("refs");
    boolean isLeaf = heightOf(document) == 0;
    for (JsonNode old : oldRefs) {
      long key = isLeaf ? members.nextLong() : rewrite(Document.target(old), members);
      keys.add(key);
      refs.add(Document.reference(isLeaf ? key : ids.applyAsLong(Document.target(old))));
    }
    if (Document.isReference(document.fields().path("root"))) {
      long root = Document.target(document.fields().path("root"));
      document.fields().set("root", Document.reference(ids.applyAsLong(root)));
    }
    sorted.put(ids.applyAsLong(node), document.encode());
    return keys.path(0).asLong();
  }

  private static int heightOf(Document node) {
    return node.fields().path("height").asInt(-1);
  }

  private CommandException malformed(long node) {
    return new CommandException(
        "Line %d is part of a RefSet, and is not a well-formed node of one."
            .formatted(graph.line(node)));
  }
}
