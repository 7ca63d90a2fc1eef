# Tests took each other's ports

**How it showed.** In one run of CI, a new cluster's node exited with "Address already in use", on a port that its test had reserved.

**Causes.** Reading found two, and which of them struck is not known. The server's mock nodes chose random ports with no reservation, which was harmless until CI's parts ran side by side. And the search for
free ports listened on each for a moment before it looked at the reservation, so it could hold another process's port just as that node started.

**Fix.** Both use `FreePorts`, which reserves a port before it tries it. No test makes the race happen.
