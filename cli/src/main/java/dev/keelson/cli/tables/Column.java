package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.View;
import dev.keelson.client.internal.table.AreaBounds;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import dev.keelson.objects.internal.codec.SealedBinding;
import java.util.ArrayList;
import java.util.List;

/**
 * Names a value of a member. A dot leads into a nested record, and a slash to the object that a
 * reference names, as in {@code size.bore} and {@code material/grade}. A field whose own name has
 * such a sign comes first.
 */
public record Column(String name) {
  /** A missing node if the member has no such value. */
  JsonNode valueIn(long id, ObjectNode member, View view) {
    if (!isOfAnotherObject(member)) {
      return ownValueIn(member);
    }
    String[] steps = name.split("/", 2);
    JsonNode reference = new Column(steps[0]).ownValueIn(member);
    if (!Document.isReference(reference)) {
      return MissingNode.getInstance();
    }
    long target = follow(view, id, steps[0], reference);
    byte[] stored = view.get(target);
    return stored != null && Document.isDocument(stored)
        ? new Column(steps[1]).valueIn(target, Documents.read(stored).fields(), view)
        : MissingNode.getInstance();
  }

  /** The target of a reference in an object's field, unless a group may have planted it there. */
  static long follow(View view, long holder, String field, JsonNode reference) {
    long target = Document.target(reference);
    if (!AreaBounds.isSafe(view, holder, target) && BaseView.mayRead(view, target)) {
      throw new CommandException(
          "The field \"%s\" of object %d leads out of its area, to object %d, and a group may have stored that. So it is not followed."
              .formatted(field, holder, target));
    }
    return target;
  }

  /** The first reference that it follows, or a missing node. */
  JsonNode referenceIn(ObjectNode member) {
    return isOfAnotherObject(member)
        ? new Column(name.split("/", 2)[0]).ownValueIn(member)
        : MissingNode.getInstance();
  }

  boolean isOfAnotherObject(ObjectNode member) {
    return name.contains("/") && !member.has(name);
  }

  JsonNode ownValueIn(ObjectNode member) {
    return holderIn(member).path(pathIn(member).getLast());
  }

  /** The types of the nested records on the way to the value, where those state them. */
  List<String> variantsIn(ObjectNode member) {
    List<String> path = pathIn(member);
    List<String> types = new ArrayList<>();
    JsonNode holder = member;
    for (String field : path.subList(0, path.size() - 1)) {
      holder = holder.path(field);
      types.add(holder.path(SealedBinding.TYPE_FIELD).asText());
    }
    return types;
  }

  boolean namesAVariantIn(ObjectNode member) {
    return pathIn(member).getLast().equals(SealedBinding.TYPE_FIELD);
  }

  /** Returns false if the member lacks the nested record that would hold the value. */
  boolean set(ObjectNode member, JsonNode value) {
    if (holderIn(member) instanceof ObjectNode holder) {
      holder.set(pathIn(member).getLast(), value);
      return true;
    }
    return false;
  }

  private JsonNode holderIn(ObjectNode member) {
    List<String> path = pathIn(member);
    JsonNode holder = member;
    for (String field : path.subList(0, path.size() - 1)) {
      holder = holder.path(field);
    }
    return holder;
  }

  private List<String> pathIn(ObjectNode member) {
    return member.has(name) ? List.of(name) : List.of(name.split("\\.", -1));
  }
}
