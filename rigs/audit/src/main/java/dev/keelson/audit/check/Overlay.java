package dev.keelson.audit.check;

import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A body's own writes so far, which lie over whatever state it reads. */
final class Overlay {
  private final Model model;
  private final Map<String, String> written = new HashMap<>();
  private long added;

  Overlay(Model model) {
    this.model = model;
  }

  void add(Step write) {
    if (write.op() == Step.Op.ADD) {
      added += Long.parseLong(write.value());
    } else {
      written.put(write.key(), write.value());
    }
  }

  boolean agreesWith(Step read) {
    if (read.op() == Step.Op.QUERY && !written.isEmpty()) {
      List<String> found = Step.partsOf(read.value());
      return written.entrySet().stream()
          .allMatch(
              own ->
                  Collections.frequency(found, own.getKey())
                      == (Model.groupsOf(own.getValue()).contains(read.key()) ? 1 : 0));
    }
    return read.op() != Step.Op.READ
        || written.getOrDefault(read.key(), read.value()).equals(read.value());
  }

  /** The commits after which the database, under these writes, gives this answer. */
  List<Span> spansOf(Step read) {
    String key = read.key();
    if (written.containsKey(key)) {
      return List.of(new Span(0, Model.FOREVER));
    } else if (read.op() == Step.Op.VERSION) {
      return model.spanOfVersion(key, Long.parseLong(read.value()));
    } else if (key.equals(Step.SUM)) {
      return model.spansOf(key, Long.toString(Long.parseLong(read.value()) - added));
    } else if (read.op() == Step.Op.READ || written.isEmpty()) {
      return model.spansOf(key, read.value());
    }
    // The answer does not say which of the written keys the stored group has.
    List<List<String>> candidates = new ArrayList<>();
    candidates.add(
        Step.partsOf(read.value()).stream()
            .filter(member -> !written.containsKey(member))
            .toList());
    for (String own : written.keySet()) {
      if (model.wasEverIn(key, own)) {
        candidates.addAll(
            candidates.stream()
                .map(members -> Stream.concat(members.stream(), Stream.of(own)).toList())
                .toList());
      }
    }
    return candidates.stream()
        .flatMap(members -> model.spansOf(key, Step.listOf(members)).stream())
        .toList();
  }
}
