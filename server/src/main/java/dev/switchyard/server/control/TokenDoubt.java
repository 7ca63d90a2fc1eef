package dev.switchyard.server.control;

/** A client gives up once its token is refused, and a node that is out of touch may merely not know the token yet. */
public final class TokenDoubt {
    public static final String MESSAGE = "this node does not know the token, but is out of touch with the cluster";

    private TokenDoubt() {}

    public static boolean isIn(ClusterLink link) {
        return link.timeline().timeS() == 0 || !link.isInTouch();
    }
}
