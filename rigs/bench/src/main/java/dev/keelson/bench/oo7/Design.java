package dev.keelson.bench.oo7;

import dev.keelson.bench.oo7.Schema.Assembly;
import dev.keelson.bench.oo7.Schema.AtomicPart;
import dev.keelson.bench.oo7.Schema.CompositePart;
import dev.keelson.bench.oo7.Schema.Connection;
import dev.keelson.bench.oo7.Schema.Document;
import dev.keelson.objects.Handle;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A {@link Model} as it is stored. Each composite part starts a page, and what it owns is created
 * near it.
 *
 * @param bases the base assemblies, by their numbers in the model
 * @param bytes the stored size of the composite parts and all that they own
 */
record Design(
    Size size,
    Ref<Assembly> root,
    Index<Integer, AtomicPart> byId,
    List<Ref<Assembly>> bases,
    long bytes) {

  static Design load(Keelson db, Model model, String name) {
    Size size = model.size;
    var byId = db.update(tx -> tx.createIndex(Integer.class, AtomicPart.class));
    List<Ref<CompositePart>> composites = new ArrayList<>();
    long bytes = 0;
    for (int from = 0; from < size.composites(); from += 10) {
      var batch = model.composites.subList(from, Math.min(from + 10, size.composites()));
      List<Ref<CompositePart>> made =
          db.update(tx -> batch.stream().map(each -> create(tx, size, byId, each)).toList());
      composites.addAll(made);
      bytes += db.read(view -> made.stream().mapToLong(each -> storedBytes(view, each)).sum());
    }
    long total = bytes;
    return db.update(
        tx -> {
          List<Ref<Assembly>> bases = new ArrayList<>();
          var design =
              new Design(size, createTree(tx, size.levels(), 1, bases), byId, bases, total);
          for (int base = 0; base < bases.size(); base++) {
            for (Model.Composite used : model.components.get(base)) {
              design.install(tx, composites.get(used.id), base);
            }
          }
          Ref<Document> manual = tx.createApart(document(-1, size.manualBytes()));
          var module = new Schema.Module(design.root, manual, byId);
          tx.setRoot(Root.of(name, Schema.Module.class), tx.create(module));
          return design;
        });
  }

  /** Q1. An id that is not in the index adds nothing. */
  Answer lookUp(ObjectView view, int[] ids) {
    Answer answer = Answer.NONE;
    for (int id : ids) {
      AtomicPart part = byId.get(view, id).map(view::get).orElse(null);
      answer = part == null ? answer : answer.plusPart(part.id(), part.x(), part.y());
    }
    return answer;
  }

  Ref<CompositePart> insert(ObjectTransaction tx, Model.Composite composite, int[] usedIn) {
    Ref<CompositePart> ref = create(tx, size, byId, composite);
    Arrays.stream(usedIn).forEach(base -> install(tx, ref, base));
    return ref;
  }

  void delete(ObjectTransaction tx, Ref<CompositePart> ref) {
    CompositePart composite = tx.get(ref);
    for (Ref<Assembly> user : composite.usedIn()) {
      tx.modify(
          user, it -> it.with(it.components().stream().filter(used -> !used.equals(ref)).toList()));
    }
    composite.parts().forEach(part -> byId.remove(tx, tx.get(part).id()));
    owned(tx, ref).forEach(tx::delete);
  }

  private void install(ObjectTransaction tx, Ref<CompositePart> composite, int base) {
    tx.modify(bases.get(base), it -> it.with(appended(it.components(), composite)));
    tx.modify(composite, it -> it.with(it.parts(), appended(it.usedIn(), bases.get(base))));
  }

  private static Ref<Assembly> createTree(
      ObjectTransaction tx, int levels, int id, List<Ref<Assembly>> bases) {
    List<Ref<Assembly>> children = new ArrayList<>();
    for (int child = 0; levels > 1 && child < Size.FAN_OUT; child++) {
      children.add(createTree(tx, levels - 1, id * Size.FAN_OUT + child, bases));
    }
    Ref<Assembly> ref = tx.create(new Assembly(id, type(id), date(id), children, List.of()));
    if (levels == 1) {
      bases.add(ref);
    }
    return ref;
  }

  private static Ref<CompositePart> create(
      ObjectTransaction tx, Size size, Index<Integer, AtomicPart> byId, Model.Composite model) {
    int id = model.id;
    Ref<Document> document = tx.createApart(document(id, size.documentBytes()));
    Ref<CompositePart> ref =
        tx.create(
            new CompositePart(id, type(id), date(id), document, List.of(), List.of()), document);
    List<Ref<AtomicPart>> parts = new ArrayList<>();
    Map<Integer, Ref<AtomicPart>> entries = new HashMap<>();
    for (int part = 0; part < size.atomicsEach(); part++) {
      int key = model.atomicId(part);
      var atomic =
          new AtomicPart(
              key,
              type(key),
              date(key),
              model.x[part],
              model.y[part],
              id,
              ref,
              List.of(),
              List.of());
      parts.add(tx.create(atomic, ref));
      entries.put(key, parts.getLast());
    }
    connect(tx, model, parts, ref);
    byId.putAll(tx, entries);
    tx.modify(ref, it -> it.with(parts, List.of()));
    return ref;
  }

  private static void connect(
      ObjectTransaction tx, Model.Composite model, List<Ref<AtomicPart>> parts, Handle near) {
    List<Ref<Connection>> all = new ArrayList<>();
    for (int each = 0; each < model.targets.length; each++) {
      Ref<AtomicPart> from = parts.get(each / Size.FAN_OUT);
      Ref<AtomicPart> to = parts.get(model.targets[each]);
      all.add(tx.create(new Connection(type(each), model.lengths[each], from, to), near));
    }
    for (int each = 0; each < parts.size(); each++) {
      int part = each;
      var outgoing = all.subList(part * Size.FAN_OUT, (part + 1) * Size.FAN_OUT);
      var incoming =
          IntStream.range(0, all.size())
              .filter(at -> model.targets[at] == part)
              .mapToObj(all::get)
              .toList();
      tx.modify(parts.get(part), it -> it.with(outgoing, incoming));
    }
  }

  /** A composite part, its document, its atomic parts and their connections. */
  private static List<Ref<?>> owned(ObjectView view, Ref<CompositePart> ref) {
    CompositePart composite = view.get(ref);
    List<Ref<?>> owned = new ArrayList<>(List.of(ref, composite.documentation()));
    owned.addAll(composite.parts());
    composite.parts().forEach(part -> owned.addAll(view.get(part).outgoing()));
    return owned;
  }

  private static long storedBytes(ObjectView view, Ref<CompositePart> ref) {
    byte[] nothing = {};
    return owned(view, ref).stream().mapToLong(each -> view.raw().read(each.id(), nothing)).sum();
  }

  private static Document document(int id, int bytes) {
    var text = new StringBuilder(bytes);
    new SplittableRandom(id).ints(bytes, 'a', 'z' + 1).forEach(text::appendCodePoint);
    return new Document(id, "Document " + id, text.toString());
  }

  private static String type(int id) {
    return "type00" + (1000 + id % 10);
  }

  private static int date(int id) {
    return 1000 + id % 1000;
  }

  private static <T> List<T> appended(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
