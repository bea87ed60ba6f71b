/** The messages, ids and limits that clients and servers share. */
module keelson.protocol {
  requires transitive org.jspecify;
  requires java.naming;

  exports dev.keelson.protocol;
}
