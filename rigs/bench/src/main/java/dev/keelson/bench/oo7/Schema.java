package dev.keelson.bench.oo7;

import dev.keelson.objects.Index;
import dev.keelson.objects.Ref;
import java.util.List;

/** OO7's objects. A module is a tree of assemblies, whose leaves use composite parts. */
final class Schema {
  private Schema() {}

  record Module(Ref<Assembly> designRoot, Ref<Document> manual, Index<Integer, AtomicPart> byId) {}

  /** A complex assembly has subassemblies, and a base assembly has components. */
  record Assembly(
      int id,
      String type,
      int buildDate,
      List<Ref<Assembly>> subassemblies,
      List<Ref<CompositePart>> components) {
    Assembly with(List<Ref<CompositePart>> components) {
      return new Assembly(id, type, buildDate, subassemblies, components);
    }
  }

  /** The first of its parts is its root part. */
  record CompositePart(
      int id,
      String type,
      int buildDate,
      Ref<Document> documentation,
      List<Ref<AtomicPart>> parts,
      List<Ref<Assembly>> usedIn) {
    CompositePart with(List<Ref<AtomicPart>> parts, List<Ref<Assembly>> usedIn) {
      return new CompositePart(id, type, buildDate, documentation, parts, usedIn);
    }
  }

  record Document(int id, String title, String text) {}

  record AtomicPart(
      int id,
      String type,
      int buildDate,
      int x,
      int y,
      int documentId,
      Ref<CompositePart> partOf,
      List<Ref<Connection>> outgoing,
      List<Ref<Connection>> incoming) {
    @SuppressWarnings("ArgumentSelectionDefectChecker")
    AtomicPart swapped() {
      return new AtomicPart(id, type, buildDate, y, x, documentId, partOf, outgoing, incoming);
    }

    AtomicPart with(List<Ref<Connection>> outgoing, List<Ref<Connection>> incoming) {
      return new AtomicPart(id, type, buildDate, x, y, documentId, partOf, outgoing, incoming);
    }
  }

  record Connection(String type, int length, Ref<AtomicPart> from, Ref<AtomicPart> to) {}
}
