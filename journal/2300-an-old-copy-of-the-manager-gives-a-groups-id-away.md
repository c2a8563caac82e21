# 2300: A volume cannot be read again after the manager has briefly run on an old copy

**Found by** an independent test of suspected losses, by a model.

**How it showed.** The manager was rolled back while the six servers of a newer group were late, and the admin created a volume. With all 18 servers up again, the older volume could never be read. No server was faulty.

**Cause.** Each term leapt every number but the ids of groups and servers. So two groups got one id and one revision, and the true record never looked newer. [The search](2400-a-search-of-lost-managers.md) showed the same for servers.

**Fix.** Each term counts both ids from a place among 2^31 that it draws by chance, and skips those in use. The leap at the end of a recovery is deleted. Two terms that give out k ids between them collide with a chance of k in 2^31.

| option | verdict |
|---|---|
| Leap by 2^16 in each term | 32 bits last for 40,000 starts, and two starts on one copy collide 30,000 times as often. |
| Follow the clock in seconds | A burst of new groups outruns the clock, and the clock may be wrong. |
| Draw each id | The chance grows with the square of k. |
| Ids of 64 bits | They are in every segment's name, and so under its seal. |

**Cost.** A group that is founded after the manager's first restart has an id of five bytes in the index, where it had one to three. Ids no longer tell which server came first.

**Tests.** `lost_managers.rs`, and the finder's script, also with `copy`.
