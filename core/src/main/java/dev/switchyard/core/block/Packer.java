package dev.switchyard.core.block;

/** Does a {@link BlockWriter}'s tasks one at a time and in order, perhaps on another thread. */
public interface Packer {
    Packer AT_ONCE = Runnable::run;

    void start(Runnable task);

    /** Returns once every task that was started has ended. */
    default void finish() {}
}
