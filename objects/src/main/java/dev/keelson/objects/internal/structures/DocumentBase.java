package dev.keelson.objects.internal.structures;

import static dev.keelson.objects.internal.codec.SealedBinding.TYPE_FIELD;
import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.internal.index.MergeBase;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies the rule of {@link MergeBase} to each field of a document, at any depth.
 *
 * @param sources the values that mine may have been made from, oldest first
 */
record DocumentBase(List<JsonNode> sources, JsonNode mine, JsonNode theirs) {
  /** Empty if no base is safe. */
  static Optional<byte[]> of(List<byte[]> sources, byte[] mine, byte[] theirs) {
    try {
      return new DocumentBase(
              sources.stream().map(DocumentBase::fields).toList(), fields(mine), fields(theirs))
          .find()
          .map(DocumentBase::encode);
    } catch (WrongTypeException unreadable) {
      return Optional.empty();
    }
  }

  private Optional<JsonNode> find() {
    List<JsonNode> alike = sources.stream().filter(this::hasPartsLikeMine).toList();
    if (alike.isEmpty() || sources.contains(mine) || sources.stream().distinct().count() == 1) {
      return Optional.of(MergeBase.ofAtom(sources, mine, theirs));
    } else if (alike.size() < sources.size()) {
      return whole()
          .or(() -> new DocumentBase(alike, mine, theirs).find().filter(not(theirs::equals)));
    }
    return mine.isObject()
        ? byField()
        : sources.stream().filter(this::suitsEachElement).findFirst().or(this::whole);
  }

  private boolean hasPartsLikeMine(JsonNode source) {
    return source.isContainerNode()
        && source.getNodeType() == mine.getNodeType()
        && source.path(TYPE_FIELD).equals(mine.path(TYPE_FIELD));
  }

  private Optional<JsonNode> whole() {
    return MergeBase.ofWhole(sources, mine, theirs);
  }

  private Optional<JsonNode> byField() {
    Set<String> names = new LinkedHashSet<>();
    sources.forEach(source -> source.fieldNames().forEachRemaining(names::add));
    ObjectNode base = JsonNodeFactory.instance.objectNode();
    for (String name : names) {
      List<JsonNode> values = sources.stream().map(source -> source.path(name)).toList();
      Optional<JsonNode> field =
          new DocumentBase(values, mine.path(name), theirs.path(name)).find();
      if (field.isEmpty()) {
        return field;
      }
      field.filter(value -> !value.isMissingNode()).ifPresent(value -> base.set(name, value));
    }
    return Optional.of(base);
  }

  /** An application may merge a collection by membership or by position, so both must be safe. */
  private boolean suitsEachElement(JsonNode base) {
    List<Set<JsonNode>> all = sources.stream().map(DocumentBase::elements).toList();
    List<JsonNode> disputed =
        all.stream()
            .flatMap(Set::stream)
            .filter(element -> !all.stream().allMatch(source -> source.contains(element)))
            .toList();
    Set<JsonNode> inBase = elements(base);
    Set<JsonNode> inMine = elements(mine);
    Set<JsonNode> inTheirs = elements(theirs);
    if (Stream.concat(sources.stream(), Stream.of(theirs)).allMatch(v -> v.size() == mine.size())) {
      return IntStream.range(0, mine.size()).allMatch(n -> at(n).equals(Optional.of(base.get(n))))
          && disputed.stream()
              .filter(element -> inMine.contains(element) != inTheirs.contains(element))
              .allMatch(element -> inBase.contains(element) == inMine.contains(element));
    }
    // A record that both sides lack may live on in mine, changed, unless mine shows its source.
    return disputed.stream().allMatch(each -> inBase.contains(each) == inMine.contains(each))
        && (disputed.stream().anyMatch(inMine::contains)
            || disputed.stream().filter(JsonNode::isContainerNode).allMatch(inTheirs::contains));
  }

  private Optional<JsonNode> at(int n) {
    List<JsonNode> values = sources.stream().map(source -> source.path(n)).toList();
    return new DocumentBase(values, mine.path(n), theirs.path(n)).find();
  }

  private static Set<JsonNode> elements(JsonNode array) {
    Set<JsonNode> elements = new HashSet<>();
    array.forEach(elements::add);
    return elements;
  }

  /** With the type among them, as in a nested record. */
  private static JsonNode fields(byte[] value) {
    Document document = Document.decode(value);
    return document.fields().put(TYPE_FIELD, document.type());
  }

  private static byte[] encode(JsonNode fields) {
    String type = ((ObjectNode) fields).remove(TYPE_FIELD).textValue();
    return new Document(type, (ObjectNode) fields).encode();
  }
}
