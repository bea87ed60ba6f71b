package dev.keelson.torture.upgrade;

import java.io.IOException;
import java.io.StringWriter;
import java.lang.reflect.RecordComponent;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/** The checkout's sources in memory, to edit some and compile those over this build's classes. */
final class Sources {
  private final Map<Path, String> texts = new HashMap<>();
  private final Set<Path> edited = new HashSet<>();

  Sources(String... modules) throws IOException {
    Path checkout = checkout();
    for (String module : modules) {
      Path root = checkout.resolve(module).resolve("src/main/java");
      try (Stream<Path> files = Files.walk(root.resolve("dev"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          texts.put(root.relativize(file), Files.readString(file));
        }
      }
    }
  }

  /** Puts code before the one place in all the sources that matches. */
  void insertBefore(String regex, String code) {
    Pattern pattern = Pattern.compile(regex);
    List<Path> files =
        texts.keySet().stream().filter(file -> pattern.matcher(textOf(file)).find()).toList();
    if (files.size() != 1) {
      throw new IllegalStateException(
          "NextRelease expects " + regex + " in one file, not " + files);
    }
    insert(files.getFirst(), find(files.getFirst(), pattern).start(), code);
  }

  /** Adds a declaration at the end of a top-level type. */
  void addMember(String type, String code) {
    Path file = fileOf(type);
    insert(file, textOf(file).lastIndexOf('}'), code);
  }

  /**
   * Adds a last component to a record. The constructor that the other classes were compiled against
   * stays, and gives it this value.
   */
  void addComponent(String record, String declaration, String value) {
    Class<?> type = load(record);
    Path file = fileOf(type.getNestHost().getName());
    int end = find(file, Pattern.compile("record " + type.getSimpleName() + "\\(")).end();
    for (int depth = 1; depth > 0; end++) {
      char next = textOf(file).charAt(end);
      depth += next == '(' ? 1 : next == ')' ? -1 : 0;
    }
    List<RecordComponent> parts = Arrays.asList(type.getRecordComponents());
    String constructor =
        "public %s(%s) { this(%s, %s); }"
            .formatted(
                type.getSimpleName(),
                parts.stream()
                    .map(
                        part ->
                            part.getGenericType().getTypeName().replace('$', '.')
                                + " "
                                + part.getName())
                    .collect(Collectors.joining(", ")),
                parts.stream().map(RecordComponent::getName).collect(Collectors.joining(", ")),
                value);
    insert(file, textOf(file).indexOf('{', end) + 1, constructor);
    insert(file, end - 1, ", " + declaration);
  }

  /** Writes the edited sources and their classes into two folders. */
  void compile(Path sources, Path classes) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path file : edited) {
      Files.createDirectories(sources.resolve(file).getParent());
      files.add(Files.writeString(sources.resolve(file), textOf(file)));
    }
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    List<String> options =
        List.of(
            "-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path"));
    StringWriter errors = new StringWriter();
    try (StandardJavaFileManager manager = compiler.getStandardFileManager(null, null, null)) {
      var units = manager.getJavaFileObjectsFromPaths(files);
      if (!compiler.getTask(errors, manager, null, options, null, units).call()) {
        throw new IllegalStateException("The edits of NextRelease no longer fit:\n" + errors);
      }
    }
  }

  private Matcher find(Path file, Pattern pattern) {
    Matcher found = pattern.matcher(textOf(file));
    if (!found.find()) {
      throw new IllegalStateException("NextRelease expects " + pattern + " in " + file);
    }
    return found;
  }

  private void insert(Path file, int at, String code) {
    texts.put(file, new StringBuilder(textOf(file)).insert(at, code).toString());
    edited.add(file);
  }

  private String textOf(Path file) {
    return texts.getOrDefault(file, "");
  }

  private static Path fileOf(String type) {
    return Path.of(type.replace('.', '/') + ".java");
  }

  private static Class<?> load(String type) {
    try {
      return Class.forName(type, false, Sources.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("NextRelease expects " + type, e);
    }
  }

  /** This class is in a folder or a jar somewhere inside it. */
  private static Path checkout() {
    Path own =
        Path.of(
            URI.create(
                Sources.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    for (Path folder = own; folder != null; folder = folder.getParent()) {
      if (Files.isDirectory(folder.resolve("protocol/src/main/java"))) {
        return folder;
      }
    }
    throw new IllegalStateException("Upgrades need the sources, and " + own + " is in no checkout");
  }
}
