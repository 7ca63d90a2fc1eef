package dev.switchyard.system;

import java.util.concurrent.Callable;

/** Keeps a test that is expected to fail from doing so before its last assertion. */
public final class SetUp {
    private SetUp() {}

    public static <T> T resultOf(Callable<T> steps) throws Exception {
        try {
            return steps.call();
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
    }
}
