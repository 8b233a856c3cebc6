# Members' machines

## Resources

Peak resident memory and CPU time of real processes over their first 106 s: 15 nodes on loopback, `kzg`, 48 rows every 12 s, load average 43 on 32 cores, one run.

| Node | Memory | CPU | Stated by `init` |
|---|---|---|---|
| Member | 64 and 71 MB | 2 s | 100 MB, 1 core |
| Full custody | 172 and 174 MB | 8 and 9 s | 500 MB, 2 cores |
| Publisher | 436 MB | 41 s | 1 GB, 4 cores |

The larger nodes had 14 peers, so their stated figures include an estimate for the heap reserve and more connections. Traffic is computed: 16 columns of 100.6 kB in each of 216,000 rounds, in both directions.

## Other systems

Only the lock, the directory sync, the free space query and the devnet's process groups did not compile.

| | Linux, FreeBSD | macOS | Windows |
|---|---|---|---|
| Lock | `flock` | `flock` | `LockFileEx` |
| File and directory sync | `fsync` | `F_FULLFSYNC`, which Go's `File.Sync` uses | `FlushFileBuffers`; a directory must be opened for writing |

On Windows `os.OpenFile` lacks `FILE_SHARE_DELETE`, so a reader would make pruning fail. `os.Root` sets it. A rename onto an open file still fails, and is retried for 2 s.

ARMv7 and arm64 binaries ran under qemu-user as member and client of a native network, with `kzg`. Wine 8.0, Debian 12's version, cannot start any Go 1.26 program,
because it lacks `bcryptprimitives.dll`. So the Windows code is compiled and linted, and has never run. The same holds for macOS, and FreeBSD is only compiled.
