package dev.keelson.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.Keelson;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The libraries are compiled with the newest Jackson, and an application's build may pin the oldest
 * that the manual supports. That must have every class, method and field that they name.
 */
class OldestJacksonTest {
  private static final Path OLDEST = Path.of("../objects/target/older-jackson");
  private static final String JACKSON = "com/fasterxml/";

  private final Map<String, Set<String>> members = new HashMap<>();

  @ParameterizedTest
  @ValueSource(classes = {Keelson.class, Bridge.class})
  void allThatAModuleUsesIsInIt(Class<?> inModule) throws Exception {
    Set<String> used = new TreeSet<>();
    Set<String> missing = new TreeSet<>();
    try (var classPath = withOldestJackson()) {
      for (ClassModel model : classesBeside(inModule)) {
        for (PoolEntry entry : model.constantPool()) {
          if (entry instanceof ClassEntry type && type.asInternalName().startsWith(JACKSON)) {
            if (find(classPath, type.asInternalName()).isEmpty()) {
              missing.add(type.asInternalName());
            }
          } else if (entry instanceof MemberRefEntry member && mayBeJacksons(member)) {
            String owner = member.owner().asInternalName();
            String name = member.name() + ":" + member.type();
            (membersOf(classPath, owner).contains(name) ? used : missing).add(owner + "." + name);
          }
        }
      }
    }
    assertThat(missing).isEmpty();
    assertThat(used).anyMatch(name -> name.startsWith(JACKSON));
  }

  /** The project's own classes may inherit from Jackson's. */
  private static boolean mayBeJacksons(MemberRefEntry member) {
    String owner = member.owner().asInternalName();
    return owner.startsWith(JACKSON) || owner.startsWith("dev/keelson/");
  }

  /** The names and descriptors of all that a class declares or inherits. */
  private Set<String> membersOf(ClassLoader classPath, String type) throws IOException {
    if (!members.containsKey(type)) {
      Set<String> all = new HashSet<>();
      if (find(classPath, type).orElse(null) instanceof ClassModel model) {
        List<ClassEntry> parents = new ArrayList<>(model.interfaces());
        model.superclass().ifPresent(parents::add);
        for (ClassEntry parent : parents) {
          all.addAll(membersOf(classPath, parent.asInternalName()));
        }
        all.removeIf(name -> name.startsWith("<init>"));
        model.methods().forEach(it -> all.add(it.methodName() + ":" + it.methodType()));
        model.fields().forEach(it -> all.add(it.fieldName() + ":" + it.fieldType()));
      }
      members.put(type, all);
    }
    return members.get(type);
  }

  private static Optional<ClassModel> find(ClassLoader classPath, String type) throws IOException {
    try (var in = classPath.getResourceAsStream(type + ".class")) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    }
  }

  private static URLClassLoader withOldestJackson() throws IOException {
    List<URL> urls = new ArrayList<>();
    try (Stream<Path> oldest = Files.list(OLDEST)) {
      Stream<Path> others =
          Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
              .map(Path::of)
              .filter(path -> !path.toFile().getName().startsWith("jackson-"));
      for (Path path : Stream.concat(oldest, others).toList()) {
        urls.add(path.toUri().toURL());
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private static List<ClassModel> classesBeside(Class<?> type) throws Exception {
    Path source = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<ClassModel> classes = new ArrayList<>();
    try (var jar = Files.isDirectory(source) ? null : FileSystems.newFileSystem(source);
        Stream<Path> files = Files.walk(jar == null ? source : jar.getPath("/"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        classes.add(ClassFile.of().parse(file));
      }
    }
    return classes;
  }
}
