# 4509: Leads from the tests of the fixes

Independent tests of the fixes, by models, saw each of these once. None has a test, and none has been followed up.

- The manager was killed during `import-diff`. The error said that the volume "holds what it held before", but the mark of an unfinished import stayed, and `export` was refused.
- `image publish` said that its copy waits while the disks are full, when they were about 43% full.
- A disk that failed reads page by page had 74 sound parts reported as damaged. All were rebuilt.
- A back-up that stalls after it has opened its volume gives up its place, and keeps its memory.
- A remote standby that half-closes before its takeover has ended gets its writes failed.
