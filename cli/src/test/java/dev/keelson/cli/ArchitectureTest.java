package dev.keelson.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import java.io.File;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.spi.FileSystemProvider;
import java.util.Random;
import java.util.Timer;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dependencies point one way, and a node's logic is deterministic, so that it can be simulated. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.keelson");

  private static final String[] LOGIC =
      packages(
          "server.",
          "flow wire host support replication ledger sequencer history shard gateway outliers mirror core");

  @ParameterizedTest(name = "{0} uses only: {1}")
  @CsvSource({
    "protocol, protocol",
    "client, protocol",
    "objects, protocol client",
    "bridge, protocol client objects",
    "server, protocol",
    "site, protocol client",
  })
  void modulesAreLayered(String module, String below) {
    assertUsesOnly("dev.keelson..", packages("", module)[0], packages("", below));
  }

  @ParameterizedTest(name = "{0} uses only: {1}")
  @CsvSource({
    "limits, limits",
    "flow, flow",
    "wire, host",
    "host, flow wire",
    "support, wire host",
    "replication, wire host support",
    "ledger, wire host support replication",
    "sequencer, wire host support replication ledger",
    "history, wire host support ledger",
    "shard, flow wire host support ledger history",
    "gateway, flow wire host support replication ledger sequencer history shard",
    "outliers, wire host support replication ledger",
    "mirror, wire host support replication ledger shard",
    "core, flow wire host support replication ledger sequencer history shard gateway outliers mirror",
    "node, flow wire host core",
  })
  void serverPackagesAreLayered(String part, String below) {
    assertUsesOnly(
        "dev.keelson.server..",
        packages("server.", part)[0],
        packages("server.", "limits " + below));
  }

  /** Up to {@code txn} they know only ids and bytes. */
  @ParameterizedTest(name = "{0} uses only: {1}")
  @CsvSource({
    "heap, heap",
    "platform, platform",
    "cache, cache",
    "session, platform cache",
    "cachefile, platform cache session",
    "ahead, platform cache session",
    "view, platform cache session ahead",
    "txn, platform cache session view",
    "format, cache",
    "index, cache view txn format",
    "table, cache view txn format index",
    "undo, cache view txn format index table",
    "draft, cache session view txn index table",
    "work, platform cache cachefile session view txn format table undo draft",
    "editing, platform cache session view txn format index table undo draft work",
  })
  void clientPackagesAreLayered(String part, String below) {
    String prefix = "client.internal.";
    assertUsesOnly(
        "dev.keelson.client.internal..",
        packages(prefix, part)[0],
        packages(prefix, "heap " + below));
  }

  @ParameterizedTest(name = "{0} uses only: {1}")
  @CsvSource({
    "deploy, deploy",
    "health, health",
    "backup, deploy",
    "console, health backup",
    "transfer, deploy console",
    "tables, console transfer",
    "local, deploy console",
  })
  void commandsAreAboveTheRestOfTheCli(String part, String below) {
    assertUsesOnly("dev.keelson.cli.*..", packages("cli.", part)[0], packages("cli.", below));
  }

  @Test
  void theInternalsOfObjectsKnowOnlyTheValuesOfItsApi() {
    String values =
        "Document|Handle|Ref|WrongTypeException|StaleValueException|Fallback|MayBeAbsent|StoredAs";
    noClasses()
        .that()
        .resideInAPackage("dev.keelson.objects.internal..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.keelson.objects")
                .and(DescribedPredicate.not(nameMatching("dev.keelson.objects.(" + values + ")"))))
        .check(PRODUCT);
  }

  @Test
  void otherModulesUseOnlyTheNodesEntryPoints() {
    String entryPoints =
        "node.(Node|RepairingNode|NodeConfig|SettingsFile|StartupException)"
            + "|node.(health.*|net.(Addresses|LoopbackPorts))"
            + "|node.disk.(Disk|StoppedDisk|io.DurableFiles|HistoryLimits)"
            + "|core.(Genesis|Salvage|LaterCommits)|host.(Tuning|ReadFailedException)|wire.(Command|Topology)";
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.keelson.server..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.keelson.server..")
                .and(
                    DescribedPredicate.not(
                        nameMatching("(\\[L)?dev.keelson.server.(" + entryPoints + ")([$;].*)?"))))
        .check(PRODUCT);
  }

  @ParameterizedTest
  @CsvSource({"server.(**)", "objects.internal.(**)", "cli.(**)", "client.internal.(**)"})
  void noPackagesFormACycle(String packages) {
    slices().matching("dev.keelson." + packages).should().beFreeOfCycles().check(PRODUCT);
  }

  /** The few that do are its factories, and the defaults of its interfaces. */
  @Test
  void theClientsApiDoesNotRestOnItsInternals() {
    noClasses()
        .that()
        .resideInAPackage("dev.keelson.client")
        .and()
        .haveNameNotMatching("dev.keelson.client.(Database|Admin|Decoder|Transaction)")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.keelson.client.internal..")
        .check(PRODUCT);
  }

  @Test
  void theClientNeedsOnlyTheJdk() {
    classes()
        .that()
        .resideInAnyPackage(packages("", "protocol client"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("dev.keelson..", "java..", "javax..", "org.jspecify..")
        .check(PRODUCT);
  }

  @Test
  void theLogicHasNoThreadsClocksOrIo() {
    noClasses()
        .that()
        .resideInAnyPackage(LOGIC)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "java.security..",
                    "java.time..",
                    "java.util.concurrent..",
                    "io.netty..")
                .or(belongToAnyOf(Thread.class, Timer.class, Runtime.class, Random.class)))
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the time, chance or a thread pool", ArchitectureTest::isAmbient))
        .check(PRODUCT);
    ArchRuleDefinition.noMethods()
        .that()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(LOGIC)
        .should()
        .haveModifier(JavaModifier.SYNCHRONIZED)
        .check(PRODUCT);
  }

  /** Only an explicit "no" may delete or admit. {@code Device} checks the zeros that it gets. */
  @Test
  void noFailureOfAFileSystemIsTakenForAnAnswer() {
    noClasses()
        .that()
        .haveNameNotMatching("dev.keelson.server.node.disk.io.Device")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "a call that hides errors, in place of FileFacts", ArchitectureTest::hidesErrors))
        .check(PRODUCT);
  }

  /** These wait for a file descriptor, or throw an error that may pass. */
  @Test
  void aNodeOpensItsFilesInOnePlace() {
    noClasses()
        .that()
        .resideInAPackage("dev.keelson.server.node.disk..")
        .and()
        .haveNameNotMatching(".*\\.(DurableFiles|DiskReads)")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "a call that opens a file, in place of DurableFiles",
                access ->
                    (access.getTargetOwner().isEquivalentTo(FileChannel.class)
                            && access.getName().equals("open"))
                        || (access.getTargetOwner().isEquivalentTo(Files.class)
                            && access.getName().matches("write|createFile|list|new.*"))))
        .check(PRODUCT);
  }

  private static boolean hidesErrors(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    String name = access.getName();
    return (owner.isEquivalentTo(Files.class)
            && name.matches("exists|notExists|is(Directory|RegularFile|SymbolicLink|.*able)"))
        || (owner.isEquivalentTo(FileSystemProvider.class) && name.equals("exists"))
        || (owner.isEquivalentTo(File.class) && !name.matches("<init>|toPath|.*[sS]eparator.*"));
  }

  /** Netty only logs what a listener or a task throws, and a future only keeps it. */
  @Test
  void noServerStartsWorkWhoseFailureCouldGoUnnoticed() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("", "server site"))
        .and()
        .resideOutsideOfPackage("dev.keelson.server.node.disk..") // Its threads are Workers.
        .and()
        .haveNameNotMatching("dev.keelson.server.node.loop.(Background|AgentEventLoop)")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "a way to start work that bypasses Background", ArchitectureTest::hidesFailures))
        .check(PRODUCT);
  }

  /** A site node's threads need no handler of their own, since it has its process to itself. */
  private static boolean hidesFailures(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    String name = access.getName();
    boolean isNode = access.getOriginOwner().getPackageName().startsWith("dev.keelson.server");
    return (owner.isAssignableTo(Future.class)
            && name.matches("addListeners?|then.*|when.*|handle.*|exceptionally.*|.*Async"))
        || owner.isAssignableTo(FutureTask.class)
        || owner.isAssignableTo(Timer.class)
        || (owner.isAssignableTo(Executor.class) && name.matches("submit|schedule.*|invoke.*"))
        || (isNode && owner.isAssignableTo(Executor.class) && name.equals("execute"))
        || (isNode && owner.isAssignableTo(Thread.Builder.class) && name.equals("start"))
        || (isNode
            && owner.isEquivalentTo(Thread.class)
            && name.matches("<init>|ofVirtual|startVirtualThread"));
  }

  private static boolean isAmbient(JavaAccess<?> access) {
    return access.getName().startsWith("parallel")
        || (access.getTargetOwner().isEquivalentTo(System.class)
            && !access.getName().equals("arraycopy"))
        || (access.getTargetOwner().isEquivalentTo(Math.class)
            && access.getName().equals("random"));
  }

  private static void assertUsesOnly(String within, String user, String[] allowed) {
    noClasses()
        .that()
        .resideInAPackage(user)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(within)
                .and(
                    DescribedPredicate.not(
                        resideInAnyPackage(allowed).or(resideInAnyPackage(user)))))
        .check(PRODUCT);
  }

  private static String[] packages(String prefix, String names) {
    return Stream.of(names.split(" ", -1))
        .map(name -> "dev.keelson." + prefix + name + "..")
        .toArray(String[]::new);
  }
}
