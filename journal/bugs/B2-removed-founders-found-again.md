# Removed and wiped founders founded a second cluster

**Found by** a tester of replication, a model.

**How it showed.** The three founders were drained, removed and wiped, and their service started again. They founded a cluster with the same id and token, which accepted 50 events that the real one never billed, and 20 a second time.

**Cause.** The right to found lay in the charter and the command line, which outlast the disks. Founders took silence for proof that there was no cluster.

**Fix.** A founding also needs [an order that it uses up](../founding-once.md#the-order): the file `found` in one founder's data folder. The service file and the chart are unchanged, and found nothing by themselves.

**Cost.** A new cluster on separate machines takes one more command.

**Test.** `ControlPlaneTest.foundersThatAreAllEmptyWaitForAnOrderAndUseItUp`, `FoundingOrderTest`, and the Kubernetes test, which first sees all three pods wait.
