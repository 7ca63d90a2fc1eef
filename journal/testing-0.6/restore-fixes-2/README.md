# Restores and moves, after 3a8319ee, e5fff769, 20c81306 and 84919186 (at fcce1a60)

## 1. W: a plain patch soon after a restore reprices old events, and no invoice waits
`patch_after_restore_reprices.py`: `expected: 1500, or it waits; got: {'m': 9900}`. `NodeFeedHost.shiftAfter` ends all turns at a patch, and `restore` returns before they are done.
