package dev.switchyard.worker;

import dev.switchyard.job.*;
import dev.switchyard.job.testing.*;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.file.*;
import java.util.*;

/** What the witness adds to an event, and how soon it catches a job. Compile and run it with .run/current/lib/* on the class path. */
public class Cost {
    public static class Pure implements Job {
        public void process(Event event, Meters meters) {
            meters.add("eu".equals(event.data().get("region")) ? "near" : "far", event.value());
        }
    }

    public static class Stateful implements Job {
        static final Map<String, BigDecimal> RUNNING = new HashMap<>();

        public void process(Event event, Meters meters) {
            switch (event.meter()) {
                case "start" -> RUNNING.put(event.tenant(), event.value());
                case "stop" -> meters.add(RUNNING.get(event.tenant()));
                default -> meters.addAsSent();
            }
        }
    }

    static long calls;
    static final Meters SINK = (Meters) Proxy.newProxyInstance(Cost.class.getClassLoader(), new Class<?>[] {Meters.class}, (p, m, a) -> { calls++; return null; });
    static final Event USUAL = TestEvent.of("acme", "calls", 3).withData("region", "eu");

    static Job load(Class<? extends Job> job) throws Exception {
        Path jar = Files.write(Files.createTempFile("job", ".jar"), JobPacker.pack(job));
        jar.toFile().deleteOnExit();
        return new JobLoader(jar.toString(), Map.of(), e -> {}).create();
    }

    public static void main(String[] args) throws Exception {
        if (args[0].equals("catch")) {
            for (int between : new int[] {0, 10_000}) {
                List<Integer> machines = new ArrayList<>();
                for (int run = 0; run < 15; run++) {
                    Job job = load(Stateful.class);
                    for (long until = System.nanoTime() + 1_500_000_000L; between > 0 && System.nanoTime() < until; ) job.process(USUAL, SINK);
                    int vm = 1;
                    try {
                        for (; ; vm++) {
                            job.process(TestEvent.of("vm" + vm, "start", 4), SINK);
                            for (int i = 0; i < between; i++) job.process(USUAL, SINK);
                            job.process(TestEvent.of("vm" + vm, "stop", 4), SINK);
                        }
                    } catch (IllegalStateException caught) {
                        machines.add(vm);
                    }
                }
                Collections.sort(machines);
                System.out.println("machines until caught, with " + between + " other events for each: " + machines);
            }
            return;
        }
        Job job = args[0].equals("with") ? load(Pure.class) : new UserJob(new Pure(), e -> {});
        double[] ns = new double[9];
        for (int round = 0; round < ns.length; round++) {
            long began = System.nanoTime();
            for (int i = 0; i < 10_000_000; i++) job.process(USUAL, SINK);
            ns[round] = (System.nanoTime() - began) / 1e7;
        }
        Arrays.sort(ns);
        System.out.printf("%s: %.1f ns an event%n", args[0], ns[4]);
    }
}
