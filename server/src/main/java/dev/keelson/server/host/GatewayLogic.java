package dev.keelson.server.host;

/** An agent that serves clients. The host gives each client to one of them, for good. */
public interface GatewayLogic extends Agent {
  /** A client has said hello. */
  ClientLink.Listener onConnect(ClientLink link);

  /** Whether the core is so far behind that the host should read no more calls for now. */
  boolean isBackedUp();
}
