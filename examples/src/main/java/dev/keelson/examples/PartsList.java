package dev.keelson.examples;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A tool that adds parts to a list, and takes them off, each in an edit of its own.
 *
 * <p>Each part is created under a key. So it keeps its id when the edits are redone on a
 * colleague's newer list, and the references that the tool holds stay good.
 */
final class PartsList {
  record Part(String tag) {}

  record Assembly(List<Ref<Part>> parts) {
    Assembly with(Ref<Part> part) {
      return new Assembly(Stream.concat(parts.stream(), Stream.of(part)).toList());
    }

    Assembly without(Ref<Part> part) {
      return new Assembly(parts.stream().filter(each -> !each.equals(part)).toList());
    }

    List<String> tags(ObjectView view) {
      return view.getAll(parts).stream().map(Part::tag).toList();
    }
  }

  private final ObjectEditingSession session;
  private final Ref<Assembly> assembly;

  PartsList(ObjectEditingSession session, Ref<Assembly> assembly) {
    this.session = session;
    this.assembly = assembly;
  }

  Ref<Part> add(String tag) {
    return session.update(
        "add " + tag,
        tx -> {
          Ref<Part> part = tx.keyed(tag).create(new Part(tag));
          tx.modify(assembly, old -> old.with(part));
          return part;
        });
  }

  void remove(Ref<Part> part) {
    session.write("remove a part", tx -> tx.modify(assembly, old -> old.without(part)));
  }

  /** Saves, unless a colleague has changed the list and the user does not want a redo. */
  void save(Predicate<List<Clash>> userWantsRedo) {
    List<Clash> clashes = session.clashes();
    if (clashes.isEmpty() || userWantsRedo.test(clashes)) {
      session.redo(clashes);
      session.save();
    }
  }
}
