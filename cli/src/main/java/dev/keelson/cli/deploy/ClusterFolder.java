package dev.keelson.cli.deploy;

import dev.keelson.cli.deploy.CertificateAuthority.Scope;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.StartupException;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder from which a cluster is set up.
 *
 * <pre>
 * authority/   the certificate authority, the database's identity, the names that were issued and
 *              revoked, the rights that were taken away, the node numbers and addresses that other clusters with this authority
 *              have taken, their promotions, and the paths of the folders that the authority came
 *              through
 * admin/       the first operator's credentials
 * node-N/      all that node N needs: keelson.toml, credentials/, and for node 1 the ticket
 * </pre>
 *
 * A cluster without TLS has only the nodes' folders.
 */
public record ClusterFolder(Path path) {
  public static final String CONFIG = "keelson.toml";

  /** Beside the settings. */
  public static final Path DEFAULT_DATA = Path.of("data");

  private static final String PARTIAL = "partial-node.";

  /** The folder that these credentials lie in, which need not be a cluster's. */
  public static ClusterFolder around(Path credentials) {
    return new ClusterFolder(credentials.resolve(".."));
  }

  /** A random identity for a new database. */
  public static long newIdentity() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  /** Makes an authority and the first operator's credentials. */
  public void secure(long database) throws IOException {
    CertificateAuthority.create(authorityFolder());
    noteDatabase(database);
    PrivateFiles.newFile(issuedFile()).close();
    issueAdmin("admin");
  }

  /**
   * Takes over an earlier cluster's authority, so that workstations keep their credentials. The
   * first operator gets a new name, since any earlier one may have been revoked.
   */
  public void secureLike(ClusterFolder earlier, int firstNode, long database) throws IOException {
    earlier.authority().writeTo(authorityFolder());
    noteDatabase(database);
    PrivateFiles.newFile(exclusiveFile()).close();
    noteRevoked(earlier.revoked());
    PrivateFiles.append(kinFile(), earlier.kinsAddresses());
    PrivateFiles.append(
        promotedFile(), earlier.promotions().stream().map(PromotedRestore::toLine).toList());
    PrivateFiles.append(takeOversFile(), earlier.sharedLines(ClusterFolder::takeOversFile));
    PrivateFiles.append(
        forerunnersFile(),
        earlier.withForerunners().stream()
            .map(one -> one.path.toAbsolutePath().toString())
            .toList());
    if (FileFacts.exists(earlier.issuedFile())) {
      PrivateFiles.write(issuedFile(), Files.readString(earlier.issuedFile()));
    }
    PrivateFiles.append(sitesFile(), lines(earlier.sitesFile()));
    String name = "admin-" + firstNode;
    for (int suffix = 2; knows(name) || revoked().contains(name); suffix++) {
      name = "admin-" + firstNode + "-" + suffix;
    }
    issueAdmin(name);
  }

  /** Keeps this folder and its forerunners from giving out node numbers up to this one. */
  public void noteNodesTaken(int lastNode) throws IOException {
    for (ClusterFolder one : withForerunners()) {
      // A copy on read-only media gives out no numbers.
      if (one.isWritable() && lastNode > one.highestNodeHere()) {
        PrivateFiles.append(one.takenFile(), List.of(CertificateAuthority.nodeName(lastNode)));
      }
    }
  }

  /** This folder, and those that its authority came through, if they are still where they were. */
  List<ClusterFolder> withForerunners() throws IOException {
    return Stream.concat(Stream.of(this), forerunners().stream().filter(ClusterFolder::isReadable))
        .toList();
  }

  /** The folders that its authority came through, where they were then. */
  public List<ClusterFolder> forerunners() throws IOException {
    return lines(forerunnersFile()).stream().map(line -> new ClusterFolder(Path.of(line))).toList();
  }

  /** Whether it knows the folders that its authority came through, and can leave notes in all. */
  public boolean reachesForerunners() throws IOException {
    List<ClusterFolder> known = forerunners();
    return !known.isEmpty() && known.stream().allMatch(ClusterFolder::isWritable);
  }

  /** Whether it has an authority, whose notes can be read. */
  public boolean isReadable() {
    return FileFacts.unchecked(() -> FileFacts.isReadable(authorityFolder()));
  }

  /** Whether it has an authority, and can take notes. */
  public boolean isWritable() {
    return FileFacts.unchecked(() -> FileFacts.isWritable(authorityFolder()));
  }

  /** Notes, here and in the forerunners, where another cluster with this authority is to run. */
  public void noteKinAt(List<String> addresses) throws IOException {
    for (ClusterFolder one : withForerunners()) {
      if (one.isWritable()) {
        PrivateFiles.append(one.kinFile(), addresses);
      }
    }
  }

  /** Where other clusters with this authority run, as far as it and its forerunners know. */
  public List<String> kinsAddresses() throws IOException {
    return sharedLines(ClusterFolder::kinFile);
  }

  /** Notes, here and in the forerunners, a restore that is about to be promoted, or has been. */
  public void notePromotion(PromotedRestore restore) throws IOException {
    for (ClusterFolder one : withForerunners()) {
      if (one.isWritable() && !lines(one.promotedFile()).contains(restore.toLine())) {
        PrivateFiles.append(one.promotedFile(), List.of(restore.toLine()));
      }
    }
  }

  /** The promoted restores with this authority, as far as it and its forerunners know. */
  public List<PromotedRestore> promotions() throws IOException {
    return sharedLines(ClusterFolder::promotedFile).stream().flatMap(PromotedRestore::in).toList();
  }

  List<String> sharedLines(Function<ClusterFolder, Path> file) throws IOException {
    Set<String> all = new LinkedHashSet<>();
    for (ClusterFolder one : withForerunners()) {
      all.addAll(lines(file.apply(one)));
    }
    return List.copyOf(all);
  }

  /** This folder and the one around the credentials, if their authority issued them. */
  public List<ClusterFolder> issuersOf(@Nullable Path credentials) throws IOException {
    List<ClusterFolder> issuers = new ArrayList<>();
    if (credentials != null) {
      for (ClusterFolder one : List.of(this, around(credentials))) {
        if (one.hasIssued(credentials)) {
          issuers.add(one);
        }
      }
    }
    return issuers;
  }

  private void issueAdmin(String name) throws IOException {
    issue(name, CertificateAuthority.Role.ADMIN, CertificateAuthority.LIFE)
        .writeForPersonTo(admin());
  }

  /** Certifies a workstation or a person, and notes the name. */
  public CertificateAuthority.Issued issue(
      String name, CertificateAuthority.Role role, Duration life) throws IOException {
    return issue(new Credentials.Subject(name, role.name().toLowerCase(Locale.ROOT)), life);
  }

  /** The same for any role or group. It also notes the key. */
  public CertificateAuthority.Issued issue(Credentials.Subject holder, Duration life)
      throws IOException {
    String name = holder.name();
    if (knowsSite(name)) {
      throw new IllegalArgumentException(name + " is a site node's name. Choose another");
    }
    CertificateAuthority.Issued issued = authority().issue(holder, life, database());
    if (FileFacts.isWritable(issuedFile())) {
      PrivateFiles.append(issuedFile(), List.of(name));
      String key = Credentials.keyNameOf(issued.certificate());
      String day = LocalDate.now(ZoneOffset.UTC).toString();
      PrivateFiles.append(keysFile(), List.of(String.join("\t", key, name, holder.role(), day)));
    }
    return issued;
  }

  /** The keys that it has certified since 0.7.0: each one's name, holder, role and day. */
  public List<List<String>> keys() throws IOException {
    return lines(keysFile()).stream()
        .map(line -> List.of(line.split("\t", -1)))
        .filter(row -> row.size() == 4)
        .toList();
  }

  /** The node here whose certificate has this key, if any has. */
  public OptionalInt nodeWithKey(String key) throws IOException {
    for (int node : key.startsWith(Credentials.KEY_PREFIX) ? nodes() : List.<Integer>of()) {
      Path file = configFile(node).resolveSibling("credentials").resolve("cert.pem");
      if (FileFacts.exists(file)
          && Credentials.keyNameOf(CertificateAuthority.readCertificate(file)).equals(key)) {
        return OptionalInt.of(node);
      }
    }
    return OptionalInt.empty();
  }

  private Path keysFile() {
    return issuedFile().resolveSibling("keys");
  }

  /** Whether the folder lists the names that it has issued. One that 0.1.0 made does not. */
  public boolean listsNames() {
    return FileFacts.unchecked(() -> FileFacts.exists(issuedFile()));
  }

  /** Whether that is a name which this folder has issued, to a node or to anyone else. */
  public boolean knows(String name) throws IOException {
    return lines(issuedFile()).contains(name)
        || keys().stream().anyMatch(row -> row.getFirst().equals(name))
        || nodes().stream().map(CertificateAuthority::nodeName).anyMatch(name::equals);
  }

  public boolean isSecured() {
    return FileFacts.unchecked(() -> FileFacts.isDirectory(authorityFolder()));
  }

  public CertificateAuthority authority() throws IOException {
    requireSecured();
    return CertificateAuthority.read(authorityFolder());
  }

  public void requireSecured() {
    if (!isSecured()) {
      throw new IllegalArgumentException(
          path + " holds no certificate authority. Give the folder that `keelson init` made.");
    }
  }

  /** Whether the credentials in that folder come from this one's authority. */
  public boolean hasIssued(Path credentials) throws IOException {
    return isSecured() && authority().hasSigned(Credentials.load(credentials).certificate());
  }

  public Path admin() {
    return path.resolve("admin");
  }

  public Path nodeFolder(int node) {
    return path.resolve(CertificateAuthority.nodeName(node));
  }

  public Path configFile(int node) {
    return nodeFolder(node).resolve(CONFIG);
  }

  public NodeConfig config(int node) {
    return NodeConfig.read(configFile(node));
  }

  /** The {@code data} setting that a new node should have: that of the newest one here. */
  public Path dataSetting() {
    List<Integer> nodes = nodes();
    if (nodes.isEmpty()) {
      return DEFAULT_DATA;
    }
    Path beside = nodeFolder(nodes.getLast()).toAbsolutePath().normalize();
    Path data = config(nodes.getLast()).data();
    return data.startsWith(beside) ? beside.relativize(data) : data;
  }

  /** The nodes that have a folder here, in order. */
  public List<Integer> nodes() {
    if (!FileFacts.unchecked(() -> FileFacts.isDirectory(path))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(path)) {
      return nodeNumbers(
              files
                  .filter(
                      folder -> FileFacts.unchecked(() -> FileFacts.exists(folder.resolve(CONFIG))))
                  .map(folder -> String.valueOf(folder.getFileName())))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The highest number that a node has had, as far as it and its forerunners know; or 0. */
  public int highestNode() throws IOException {
    int highest = 0;
    for (ClusterFolder one : withForerunners()) {
      highest = Math.max(highest, one.highestNodeHere());
    }
    return highest;
  }

  private int highestNodeHere() throws IOException {
    Stream<String> names = Stream.concat(revoked().stream(), lines(takenFile()).stream());
    return Stream.concat(nodes().stream(), nodeNumbers(names)).reduce(0, Math::max);
  }

  public static boolean isNodeName(String name) {
    return name.matches("node-\\d{1,9}");
  }

  /** The numbers in those names that belong to nodes. */
  public static Stream<Integer> nodeNumbers(Stream<String> names) {
    return names
        .filter(ClusterFolder::isNodeName)
        .map(name -> Integer.valueOf(name.substring("node-".length())));
  }

  /**
   * Writes a new node's folder, with a certificate if the cluster is secured. It gets its name only
   * once it is whole, so that an interrupted command can be run again.
   */
  public void addNode(NodeConfig config) throws IOException {
    Path folder = PrivateFiles.newFolder(path.resolve(PARTIAL + UUID.randomUUID()));
    if (isSecured()) {
      Path credentials = Path.of("credentials");
      String host = Addresses.parse(config.advertise()).getHostString();
      authority()
          .issueNode(
              config.node(), new Scope(config.database(), FileFacts.exists(exclusiveFile())), host)
          .writeTo(folder.resolve(credentials));
      config = config.withCredentials(credentials);
    }
    PrivateFiles.write(folder.resolve(CONFIG), config.toToml());
    PrivateFiles.syncFolderOf(Files.move(folder, nodeFolder(config.node())));
  }

  /** Writes a site node's folder, unless it is there, and returns it. Like {@link #addNode}. */
  public Path addSite(String name, String group, String listen, List<String> cluster)
      throws IOException {
    Path target = path.resolve(name);
    if (FileFacts.exists(target.resolve(CONFIG))) {
      return target;
    }
    String credentials = isSecured() ? "credentials" : null;
    SiteConfig config =
        new SiteConfig(
            name,
            listen,
            cluster,
            DEFAULT_DATA.toString(),
            credentials,
            SiteConfig.DEFAULT_DISK_LIMIT_BYTES);
    Path folder = PrivateFiles.newFolder(path.resolve(PARTIAL + UUID.randomUUID()));
    if (credentials != null) {
      authority().issueSite(name, group, database()).writeTo(folder.resolve(credentials));
    }
    PrivateFiles.write(folder.resolve(CONFIG), config.toToml());
    PrivateFiles.syncFolderOf(Files.move(folder, target));
    if (FileFacts.isWritable(issuedFile())) {
      PrivateFiles.append(sitesFile(), List.of(name));
      PrivateFiles.append(issuedFile(), List.of(name));
    }
    return target;
  }

  /** Whether this folder, or one that its authority came through, gave the name to a site node. */
  public boolean knowsSite(String name) throws IOException {
    return lines(sitesFile()).contains(name);
  }

  /** The group that a site node's certificate in this folder names, or empty. */
  public String groupOfSite(String name) throws IOException {
    Path credentials = path.resolve(name).resolve("credentials");
    return FileFacts.isDirectory(credentials)
        ? Credentials.subjectOf(Credentials.load(credentials).certificate()).group()
        : "";
  }

  /** Changes the addresses in a node's settings, and leaves its other lines as they are. */
  public void readdress(int node, String listen, String advertise) throws IOException {
    String rest =
        Files.readString(configFile(node))
            .replaceAll("(?m)^\\h*[\"']?(listen|advertise)[\"']?\\h*=.*\\R?", "");
    String addresses = "listen = '%s'\nadvertise = '%s'\n".formatted(listen, advertise);
    PrivateFiles.replace(configFile(node), (addresses + rest).getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Renews a certificate, which then names this folder's database. A node's goes on naming what it
   * did, unless it is that of a node here.
   *
   * @param host for a node, in place of the one that its certificate has
   * @param isWithAllNodes see {@link #wouldBecomeExclusive}
   */
  public X509Certificate renew(
      Path credentials, Duration life, @Nullable String host, boolean isWithAllNodes)
      throws IOException {
    X509Certificate old = certificateIn(credentials);
    boolean isNode = Credentials.subjectOf(old).isNode();
    Scope scope =
        !isNode || isOfNodeHere(old)
            ? new Scope(database(), isNode && (isWithAllNodes || FileFacts.exists(exclusiveFile())))
            : null;
    return authority().renew(credentials, life, host, scope);
  }

  /**
   * Whether all nodes that are not revoked are among these credentials, for the first time. After
   * their renewal none will need a certificate that names no database, so the new ones refuse
   * those.
   */
  public boolean wouldBecomeExclusive(List<Path> credentials) throws IOException {
    Set<String> left = new HashSet<>(nodes().stream().map(CertificateAuthority::nodeName).toList());
    revoked().forEach(left::remove);
    if (left.isEmpty() || database() == 0 || FileFacts.exists(exclusiveFile()) || !isWritable()) {
      return false;
    }
    for (Path one : credentials) {
      X509Certificate certificate = certificateIn(one);
      if (isOfNodeHere(certificate)) {
        left.remove(Credentials.subjectOf(certificate).name());
      }
    }
    return left.isEmpty();
  }

  /** Call it only once all are renewed, or a later renewal of one node would cut that one off. */
  public void becomeExclusive() throws IOException {
    PrivateFiles.newFile(exclusiveFile()).close();
  }

  /** By its key, since another cluster with this authority may have a node with its number. */
  private boolean isOfNodeHere(X509Certificate certificate) throws IOException {
    String name = Credentials.subjectOf(certificate).name();
    return isNodeName(name)
        && FileFacts.exists(path.resolve(name, "credentials", "cert.pem"))
        && certificateIn(path.resolve(name, "credentials"))
            .getPublicKey()
            .equals(certificate.getPublicKey());
  }

  private static X509Certificate certificateIn(Path credentials) throws IOException {
    return CertificateAuthority.readCertificate(credentials.resolve("cert.pem"));
  }

  /** Gives the authority a new certificate, and returns the file that holds it. */
  public Path renewAuthority(Duration life) throws IOException {
    authority().renewed(life).replaceCertificateIn(authorityFolder());
    return authorityFolder().resolve("ca.pem");
  }

  /** Gives the ticket to its first node. */
  public void addTicket(FoundingTicket ticket) throws IOException {
    ticket.writeBeside(configFile(ticket.nodes().getFirst().id()));
  }

  /** The names that were revoked from this folder. The cluster holds the list that counts. */
  public List<String> revoked() throws IOException {
    return lines(revokedFile());
  }

  /** Whether it notes that name as revoked. For a client's, a forerunner's note counts too. */
  public boolean hasRevoked(String name) throws IOException {
    return (isNodeName(name) ? revoked() : sharedLines(ClusterFolder::revokedFile)).contains(name);
  }

  static List<String> lines(Path file) throws IOException {
    return FileFacts.exists(file) ? Files.readAllLines(file) : List.of();
  }

  public void noteRevoked(List<String> names) throws IOException {
    Set<String> news = new LinkedHashSet<>(names);
    revoked().forEach(news::remove);
    news.removeIf(name -> !CertificateAuthority.isValidName(name));
    if (!news.isEmpty()) {
      PrivateFiles.append(revokedFile(), List.copyOf(news));
    }
  }

  /** Notes revoked clients in those of its forerunners that were made for these databases. */
  public void noteRevokedInFoldersOf(List<Long> databases, List<String> names) throws IOException {
    for (ClusterFolder one : withForerunners()) {
      if (one.isWritable() && databases.contains(one.database())) {
        one.noteRevoked(names.stream().filter(name -> !isNodeName(name)).toList());
      }
    }
  }

  /** The revoked clients that those of its forerunners note which were made for these databases. */
  public List<String> revokedInFoldersOf(List<Long> databases) throws IOException {
    List<String> names = new ArrayList<>();
    for (ClusterFolder one : withForerunners()) {
      if (databases.contains(one.database())) {
        one.revoked().stream().filter(name -> !isNodeName(name)).forEach(names::add);
      }
    }
    return names;
  }

  /** Notes whose folder this is, since the nodes' settings may move to their machines. */
  private void noteDatabase(long identity) throws IOException {
    PrivateFiles.append(databaseFile(), List.of(HexFormat.of().toHexDigits(identity)));
  }

  /**
   * The database that it was made for, or 0 if nothing here says. In a folder without TLS, or of
   * 0.4.0 or earlier, only the nodes' settings do.
   */
  public long database() throws IOException {
    return lines(databaseFile()).stream()
        .filter(line -> line.matches("\\p{XDigit}{16}"))
        .map(HexFormat::fromHexDigitsToLong)
        .findFirst()
        .or(() -> readableConfigs().map(NodeConfig::database).findFirst())
        .orElse(0L);
  }

  public boolean isFor(long database) throws IOException {
    return database != 0 && database() == database;
  }

  /** The addresses of the nodes whose settings are here and can be read. */
  public List<String> addresses() {
    return readableConfigs().map(NodeConfig::advertise).toList();
  }

  /** These are only copies of what the nodes run with, so a damaged one holds up nothing. */
  private Stream<NodeConfig> readableConfigs() {
    return nodes().stream()
        .flatMap(
            node -> {
              try {
                return Stream.of(config(node));
              } catch (StartupException damaged) {
                return Stream.empty();
              }
            });
  }

  /** Deletes a node's folder, with any data in it. */
  public void deleteNode(int node) throws IOException {
    FileTrees.delete(nodeFolder(node));
  }

  /** Deletes all that belongs to the cluster, and the folder too unless something else is in it. */
  public void delete() throws IOException {
    for (int node : nodes()) {
      deleteNode(node);
    }
    try (DirectoryStream<Path> sites = Files.newDirectoryStream(path, SiteAddress.PREFIX + "*")) {
      for (Path folder : sites) {
        if (SiteConfig.isIn(folder.resolve(CONFIG))) {
          FileTrees.delete(folder);
        }
      }
    }
    if (isSecured()) {
      FileTrees.delete(admin());
      FileTrees.delete(authorityFolder());
    }
    try (DirectoryStream<Path> partial = Files.newDirectoryStream(path, PARTIAL + "*")) {
      for (Path folder : partial) {
        FileTrees.delete(folder);
      }
    }
    try (Stream<Path> rest = Files.list(path)) {
      if (rest.findAny().isEmpty()) {
        Files.delete(path);
      }
    }
  }

  private Path databaseFile() {
    return authorityFolder().resolve("database");
  }

  /**
   * It exists if all nodes here name their database: since the authority came from another cluster,
   * or since all were renewed.
   */
  private Path exclusiveFile() {
    return authorityFolder().resolve("exclusive");
  }

  private Path sitesFile() {
    return authorityFolder().resolve("sites");
  }

  private Path issuedFile() {
    return authorityFolder().resolve("issued");
  }

  private Path takenFile() {
    return authorityFolder().resolve("taken");
  }

  private Path forerunnersFile() {
    return authorityFolder().resolve("forerunners");
  }

  Path takeOversFile() {
    return authorityFolder().resolve("take-overs");
  }

  private Path promotedFile() {
    return authorityFolder().resolve("promoted");
  }

  private Path kinFile() {
    return authorityFolder().resolve("kin");
  }

  Path withdrawalsFile() {
    return authorityFolder().resolve("withdrawals");
  }

  private Path revokedFile() {
    return authorityFolder().resolve("revoked");
  }

  private Path authorityFolder() {
    return path.resolve("authority");
  }
}
