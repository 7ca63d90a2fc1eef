package dev.switchyard.protocol;

/** This build's number, as its jars have it. */
public final class Release {
    public static final String NUMBER = "0.4.0";

    private Release() {}
}
