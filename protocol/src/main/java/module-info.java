/** The messages, ids and limits that clients and servers share. */
@SuppressWarnings("requires-automatic") // lz4-java fixes its name in its manifest.
module keelson.protocol {
  requires transitive org.jspecify;
  requires java.naming;
  requires org.lz4.java;

  exports dev.keelson.protocol;
}
