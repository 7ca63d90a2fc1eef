package dev.switchyard.transport;

/** Calls that go straight to their address. */
public interface DirectRpc extends Rpc {
    /** Ends the connections to an address, and fails their calls. The next call opens a new one. */
    void disconnect(String address, String why);
}
