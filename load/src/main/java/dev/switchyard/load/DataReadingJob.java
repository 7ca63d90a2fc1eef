package dev.switchyard.load;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;

/** Reads two fields of every event. No load sends what it leaves out, so its totals are the stock job's. */
public final class DataReadingJob implements Job {
    @Override
    public void process(Event event, Meters meters) {
        if (!"internal".equals(event.data().get("region"))
                && !"trial".equals(event.data().get("sku"))) {
            meters.addAsSent();
        }
    }
}
