# An archive whose oldest objects were deleted looked sound

**Found by** a tester of clients, a model.

**How it showed.** After the advised `retention --archive`, `status` had no warning, and `restore --check` failed.

**Cause.** `HistoryArchiver` went on from the newest page, and never looked for the first.

**Fix.** It lists the first page when it starts and every 64 cuts, and looks for the jars again. Without that page it stops, so `status` warns until another place is named.

**Cost.** Three listings every few minutes. An object that is deleted from the middle shows only in `restore --check`.

**Test.** `LogArchiveTest.aHistoryWhoseFirstPageHasAgedOutIsNotGoneOnWith`.
