# The console failed where a cluster lacked some of its past

**Found by** a reviewer of 0.6.0, a model.

**How it showed.** List with blank times gave only an error, once the cluster was older than a short `--log`. After a restore from a file, a tenant's look-up showed only "add incomplete=true", which the page offers no way to do.

**Cause.** List began where the log's retention does. But an event can be logged `max-future` before its own time, so the first whole second is that much later. The look-up never asked for incomplete windows.

**Fix.** List tries ten minutes. On a 410 it finds the first second that the cluster can list, by halving, and says why it begins there. The look-up, the periods and the chart take incomplete windows and mark them, and the look-up passes over expired ones.

**Not chosen.** Working the start out from the settings, which would be wrong again with an archive or after a restore. Reading the time out of the error's words.

**Cost.** Ten small calls before such a list.

**Test.** `ConsoleGapsTest`, in Chromium.
