package dev.keelson.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.testkit.TestDatabase;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The protocol as a program in any language sees it. Single quotes stand for double ones. */
class BridgeTest {
  private static final String STORED =
      "{'n':2.0,'d':{'$decimal':'1.50'},'s':{'$set':[1,2]},'l':[{'x':1,'y':null}]}";

  private static TestDatabase cluster;

  private final OutputStream calls;
  private final BufferedReader answers;
  private final Thread bridge;

  BridgeTest() throws IOException {
    var in = java.nio.channels.Pipe.open();
    var out = java.nio.channels.Pipe.open();
    calls = Channels.newOutputStream(in.sink());
    answers = new BufferedReader(Channels.newReader(out.source(), StandardCharsets.UTF_8));
    var pipe = new Pipe(Channels.newInputStream(in.source()), Channels.newOutputStream(out.sink()));
    bridge = Thread.ofPlatform().start(new Bridge(pipe)::serve);
  }

  @BeforeAll
  static void startTheCluster() {
    cluster = TestDatabase.start();
  }

  @AfterEach
  void endTheInput() throws Exception {
    calls.close();
    bridge.join();
  }

  @AfterAll
  static void stopTheCluster() {
    cluster.close();
  }

  @Test
  void anotherVersionIsRefusedByName() throws IOException {
    assertRefused(call("'op':'read'"), "BadCall", "must be \"connect\"");
    assertRefused(call("'op':'connect','version':2"), "BadCall", "speaks version 1");
    connect();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          nonsense                           | 0 | not JSON
          \uFEFF{'id':5,'op':'stats'}        | 5 | byte order mark
          []                                 | 0 | needs a whole number
          {'id':5,'op':'stats'} {}           | 5 | not JSON
          {'id':5,'op':'stats','op':'read'}  | 5 | Duplicate
          {'id':5,'op':'stats','forse':true} | 5 | forse
          {'id':5,'op':'get'}                | 5 | without a
          {'id':5,'op':'get','tx':9}         | 5 | not open
          {'id':5,'op':'watch','objects':[0]}| 5 | not an object id
          """)
  void aBadLineIsAnsweredAndTheNextIsServed(String line, long id, String why) throws IOException {
    connect();
    JsonNode answer = exchange(line);
    assertRefused(answer, "BadCall", why);
    assertThat(answer.path("id").longValue()).isEqualTo(id);
    assertThat(exchange("{'id':6,'op':'stats'}\r").has("commits")).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'n':2.0,            | ``             | T.n would be dropped
          ,'y':null           | ``             | T.l[0].y would be dropped
          'y':null            | 'y':null,'z':0 | T.l[0].z is absent, and would be invented
          'y':null            | 'y':0          | T.l[0].y is null, and would become 0
          {'$decimal':'1.50'} | 1.5            | T.d is the decimal 1.50
          1.50                | 1.5            | would become the decimal 1.5
          {'$set':[1,2]}      | [1,2]          | T.s is a set, and would become a list
          [1,2]               | [1,1]          | T.s would have other elements
          """)
  void aProgramThatDoesNotReadAnObjectWholeCannotChangeIt(String part, String read, String why)
      throws IOException {
    long id = storeAndBegin();
    String asRead = STORED.replace(part, read);
    assertRefused(put(id, asRead, STORED), "WrongType", why);
    assertRefused(
        call("'op':'delete','tx':1,'object':" + id + ",'asRead':" + asRead), "WrongType", why);
    assertThat(call("'op':'commit','tx':1").path("commit").asInt(-1)).isZero();
  }

  @Test
  void aCallForLostCommitsSaysHowManyItKnows() throws IOException {
    connect();
    assertRefused(call("'op':'lostCommits','known':-1"), "BadCall", "cannot be negative");
  }

  @Test
  void theSpellingOfAWholeNumberAndTheOrderOfASetAreNoLoss() throws IOException {
    long id = storeAndBegin();
    String asRead = STORED.replace("2.0", "2").replace("[1,2]", "[2,1]");
    assertThat(put(id, asRead, STORED.replace("2.0", "3.5")).has("error")).isFalse();
    assertThat(call("'op':'commit','tx':1").path("commit").longValue()).isPositive();
  }

  @Test
  void aValueKeepsTheFieldsAndKindsOfTheStoredOne() throws IOException {
    long id = storeAndBegin();
    assertRefused(
        put(id, STORED, "{'n':1}"), "WrongType", "the field d, which this value would omit");
    assertRefused(
        put(id, STORED, STORED.replace("{'$set':[1,2]}", "[1]")), "WrongType", "T.s is a set");
    assertRefused(put(id, STORED, "{'n':{'$date':1}}"), "BadCall", "$date");
    assertRefused(put(id, STORED, "{'n':1e999}"), "BadCall", "too large");
  }

  @Test
  void theLibrarysOwnObjectsAreChangedOnlyByItsCalls() throws IOException {
    storeAndBegin();
    String sum = ",'tx':1,'force':true,'object':" + call("'op':'sumCreate','tx':1").path("object");
    assertRefused(call("'op':'delete'" + sum), "WrongType", "library's own");
    assertRefused(
        call("'op':'put','type':'Sum<Long>','value':{}" + sum), "WrongType", "library's own");
    assertRefused(call("'op':'put','type':'T','value':{}" + sum), "WrongType", "cannot become T");
  }

  @Test
  void aProgramThatDiesHalfwayThroughItsCommitLineCommitsNothing() throws Exception {
    long id = storeAndBegin();
    call("'op':'delete','tx':1,'force':true,'object':" + id);
    calls.write("{\"id\":1,\"op\":\"commit\",\"tx\":1}".getBytes(StandardCharsets.UTF_8));
    endTheInput();
    assertThat(cluster.connect().<Boolean>read(view -> view.get(id) != null)).isTrue();
  }

  @Test
  void aCancellationNeedNotWaitForTheLastAnswer() throws IOException {
    connect();
    assertThat(exchange("{'id':1,'op':'update'}\n{'id':2,'op':'cancel','tx':1}").has("run"))
        .isTrue();
    assertThat(answers.readLine()).isEqualTo("{\"id\":2,\"ended\":true}");
  }

  record T(String tag) {}

  @Test
  void aTablesIndexFollowsAWriteAndRefusesADuplicate() throws IOException {
    Keelson db = Keelson.of(cluster.connect());
    KeyIndex<T, String> byTag = KeyIndex.of(T.class, "tag", String.class).unique();
    var table = db.update(tx -> tx.createTable(T.class, byTag));
    long first = db.update(tx -> table.create(tx, new T("a"))).id();
    long second = db.update(tx -> table.create(tx, new T("b"))).id();
    connect();

    call("'op':'update'");
    assertThat(call("'op':'get','tx':1,'objects':[" + first + "]").at("/objects/0/value"))
        .hasSize(1);
    put(first, "{'tag':'a'}", "{'tag':'c'}");
    assertThat(call("'op':'commit','tx':1").path("commit").longValue()).isPositive();
    db.write(tx -> table.create(tx, new T("a")));

    JsonNode answer = call("'op':'update'");
    while (answer.has("run")) {
      answer = put(second, "{'tag':'b'}", "{'tag':'c'}");
      answer = answer.size() > 1 ? answer : call("'op':'commit','tx':1");
    }
    assertRefused(answer, "Constraint", "c");
  }

  @Test
  void theManualsConversationTakesPlace() throws IOException {
    String page = Files.readString(Path.of("README.md"));
    List<String> lines = page.lines().filter(line -> line.matches("[<>] \\{.*")).toList();
    assertThat(lines).hasSizeGreaterThan(8);
    String object = "4160";
    for (int i = 0; i < lines.size(); i += 2) {
      String line = lines.get(i).substring(2).replace("db1:7400", cluster.addresses().getFirst());
      JsonNode answer = exchange(line.replace("4160", object));
      object = answer.path("object").asText(object);
      String varying = "(\"object\"|\"commit\"|\"stamp\"):\\d+";
      assertThat(answer.toString().replaceAll(varying, "$1"))
          .isEqualTo(lines.get(i + 1).substring(2).replaceAll(varying, "$1"));
    }
  }

  private void connect() throws IOException {
    String address = cluster.addresses().getFirst();
    assertThat(call("'op':'connect','version':1,'addresses':['" + address + "']").has("error"))
        .isFalse();
  }

  private long storeAndBegin() throws IOException {
    connect();
    call("'op':'update'");
    long id = call("'op':'create','tx':1,'type':'T','value':" + STORED).path("object").longValue();
    call("'op':'commit','tx':1");
    call("'op':'update'");
    return id;
  }

  private JsonNode put(long id, String asRead, String value) throws IOException {
    return call(
        "'op':'put','tx':1,'type':'T','object':%d,'asRead':%s,'value':%s"
            .formatted(id, asRead, value));
  }

  private JsonNode call(String fields) throws IOException {
    return exchange("{'id':1," + fields + "}");
  }

  private JsonNode exchange(String line) throws IOException {
    calls.write((line.replace('\'', '"') + "\n").getBytes(StandardCharsets.UTF_8));
    return Json.MAPPER.readTree(answers.readLine());
  }

  private static void assertRefused(JsonNode answer, String kind, String why) {
    assertThat(answer.path("error").asText()).as("%s", answer).isEqualTo(kind);
    assertThat(answer.path("message").asText()).contains(why);
  }
}
