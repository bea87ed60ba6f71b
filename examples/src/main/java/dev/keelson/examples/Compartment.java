package dev.keelson.examples;

import dev.keelson.objects.Ref;
import java.util.LinkedHashSet;
import java.util.Set;

/** A cubic part of a zone, with the pipes that pass through it. */
record Compartment(Set<Ref<Pipe>> pipes) {
  /** The length of each side, in cells. */
  static final int SIDE = 6;

  Compartment with(Ref<Pipe> pipe) {
    Set<Ref<Pipe>> more = new LinkedHashSet<>(pipes);
    more.add(pipe);
    return new Compartment(more);
  }

  Compartment without(Ref<Pipe> pipe) {
    Set<Ref<Pipe>> fewer = new LinkedHashSet<>(pipes);
    fewer.remove(pipe);
    return new Compartment(fewer);
  }
}
