package dev.switchyard.conversion.control;

import org.jspecify.annotations.Nullable;

/** A rule forbids a command. Whatever its entry had changed by then is put back. */
final class Refusal extends RuntimeException {
    private Refusal(String message) {
        super(message, null, false, false);
    }

    static Refusal because(String message) {
        return new Refusal(message);
    }

    static void unless(boolean allowed, String message) {
        if (!allowed) {
            throw new Refusal(message);
        }
    }

    static void ifAny(@Nullable String objection) {
        if (objection != null) {
            throw new Refusal(objection);
        }
    }

    public String reason() {
        return String.valueOf(getMessage());
    }
}
