package dev.switchyard.simulator;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/** For {@code mistakes.py}: tries the seeds that it is given, then those from 1 up to a last one, and prints the first failure. */
public final class FirstFailure {
    private FirstFailure() {}

    /** @param args the last seed, and then those to try first */
    public static void main(String[] args) {
        LongStream.concat(
                        Arrays.stream(args).skip(1).mapToLong(Long::parseLong),
                        LongStream.rangeClosed(1, Long.parseLong(args[0])))
                .mapToObj(Simulator::run)
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(System.out::println);
        System.exit(0);
    }
}
