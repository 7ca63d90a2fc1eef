package dev.switchyard.connectors;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.Undecodable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Tells the cluster of events that could not be decoded, for its metrics and its list of refused events. Valid events would
 * grow late behind a slow node, so a sender waits for room only while reports are prompt. What is left out then, the cluster
 * counts as dropped, and the sender has its own report or dead letters.
 */
final class InvalidReports implements AutoCloseable {
    private static final long MAX_WAITING_BYTES = 16 << 20;
    private static final long PROMPT_NS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long CLOSE_PATIENCE_MS = 10_000;

    interface Cluster {
        /** @param dropped how many others will never be reported */
        void report(List<Undecodable> events, long dropped);
    }

    private final Cluster cluster;
    private final Queue<Undecodable> waiting = new ArrayDeque<>();
    private final Thread thread = new Thread(this::reportAll, "invalid-reports");
    private final Outage outage = new Outage("the cluster to list invalid events, which go unlisted meanwhile");
    private long waitingBytes;
    private long dropped;
    private boolean slow;
    private boolean closed;

    InvalidReports(Cluster cluster) {
        this.cluster = cluster;
        thread.setDaemon(true);
        thread.start();
    }

    synchronized void add(List<Undecodable> events) throws InterruptedException {
        for (Undecodable event : events) {
            if (waitingBytes >= MAX_WAITING_BYTES && !slow) {
                awaitRoom();
            }
            if (waitingBytes >= MAX_WAITING_BYTES) {
                dropped++;
            } else {
                waiting.add(event);
                waitingBytes += event.mostBytes();
                notifyAll();
            }
        }
    }

    private void awaitRoom() throws InterruptedException {
        long deadlineNs = System.nanoTime() + PROMPT_NS;
        while (waitingBytes >= MAX_WAITING_BYTES && !slow) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
            slow |= deadlineNs - System.nanoTime() <= 0;
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            notifyAll();
        }
        try {
            thread.join(CLOSE_PATIENCE_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void reportAll() {
        try {
            for (Report next = take(); !next.events.isEmpty(); next = take()) {
                send(next);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private record Report(List<Undecodable> events, long dropped) {}

    /** Empty once it is closed and nothing waits. */
    private synchronized Report take() throws InterruptedException {
        while (waiting.isEmpty() && !closed) {
            wait();
        }
        List<Undecodable> some = new ArrayList<>();
        long bytes = 0;
        while (!waiting.isEmpty()
                && some.size() < Undecodable.MAX_IN_A_REPORT
                && bytes + waiting.element().mostBytes() < Undecodable.MAX_REPORT_BYTES) {
            bytes += waiting.element().mostBytes();
            some.add(waiting.remove());
        }
        waitingBytes -= bytes;
        notifyAll();
        Report report = new Report(some, dropped);
        dropped = 0;
        return report;
    }

    private void send(Report report) {
        long beganNs = System.nanoTime();
        try {
            cluster.report(report.events, report.dropped);
            ended(System.nanoTime() - beganNs > PROMPT_NS, 0);
            if (report.dropped > 0) {
                outage.note("they come faster than it takes them");
            } else {
                outage.end();
            }
        } catch (ApiException e) {
            ended(true, report.events.size() + report.dropped);
            outage.note(e.getMessage());
        }
    }

    private synchronized void ended(boolean wasSlow, long lost) {
        slow = wasSlow;
        dropped += lost;
    }
}
