package dev.keelson.audit.record;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.audit.record.Event.Breach;
import dev.keelson.audit.record.Event.Count;
import dev.keelson.audit.record.Event.Upheld;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One process's part of a record. Nothing is buffered, so a killed process loses no event. */
public final class Tape {
  private static final String SUFFIX = ".tape";
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, Class<?>> TYPES =
      Stream.of(Event.class.getPermittedSubclasses())
          .collect(Collectors.toMap(Class::getSimpleName, type -> type));

  private final OutputStream out;

  public Tape(Path folder, String name) throws IOException {
    out = new FileOutputStream(folder.resolve(name + SUFFIX).toFile());
  }

  public void add(Event event) {
    try {
      String line = event.getClass().getSimpleName() + " " + JSON.writeValueAsString(event) + "\n";
      synchronized (this) {
        out.write(line.getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void count(String name) {
    add(new Count(name, 1));
  }

  public void require(boolean holds, Rule rule, Object detail) {
    add(holds ? new Upheld(rule) : new Breach(rule, detail.toString()));
  }

  /** All the events in a folder, tape by tape in the order of their names. */
  public static List<Event> readAll(Path folder) throws IOException {
    List<Event> events = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList()) {
        String text = Files.readString(file);
        List<String> wholeLines = text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
        events.addAll(wholeLines.parallelStream().map(Tape::parse).toList());
      }
    }
    return events;
  }

  private static Event parse(String line) {
    int space = line.indexOf(' ');
    try {
      return (Event) JSON.readValue(line.substring(space), TYPES.get(line.substring(0, space)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
