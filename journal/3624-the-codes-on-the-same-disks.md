# The codes on the same disks

[The default code](3420-the-default-code-follows-the-cluster.md) was chosen on one run of an earlier build. Here each code had 1.5 GiB of data on disks of 2.1 times that, overwritten once.

    stonework-lab bench --cores 12 --code CODE --fill FILL --data 1536M --volumes N --duration 4 --age 1 --rate 2000 --samples 3000 --rows write-4k,lone-write,read-4k,write-64k,main,rebuild

`FILL` is 80 at 4+2 and 89 otherwise. This is **one run each** of a release build of 0eda88a1, on 12 cores of their own and a disk that others used. Each cell has four volumes of 384 MiB, and then twelve of 128 MiB.

| | 4+2 | 8+4 | 16+4 |
|---|--:|--:|--:|
| 4 KiB writes, thousands a second | 33; 30 | 26; 21 | 22; 15 |
| … for each CPU-second | 5,201; 4,759 | 3,637; 2,771 | 3,064; 2,071 |
| a lone write, ms | 0.48; 0.42 | 0.63; 0.75 | 0.89; 0.86 |
| 4 KiB reads, thousands for each CPU-second | 10.3; 12.9 | 9.1; 10.2 | 6.6; 7.0 |
| 64 KiB writes, MB/s | 209; 210 | 163; 156 | 188; 116 |
| … disk bytes for a byte | 8.9; 10.9 | 10.9; 13.6 | 8.6; 15.7 |
| the main load at 2,000, I/Os for each CPU-second | 1,403; 1,235 | 810; 643 | 865; 519 |
| rebuilding a wiped server under that load, s | 7.0; 6.9 | 4.3; 3.4 | 2.5; 2.3 |

- **8+4 takes 1.4 to 1.9 times the CPU of 4+2 for small writes and for the main load,** which is more than the "third to a half" that we had advised. A small write goes to twelve servers, and at this low rate none of them can batch.
- **16+4 is as cheap as 8+4 for the main load, except in small volumes.** Its fixed charge of 24 MiB takes a fifth of a volume of 128 MiB, and with it the room for garbage.
- A wiped server has less to rebuild in a wider code, here by 1/m. For each byte, 16+4 took about one and a half times as long as 4+2.

The default stays. It is chosen for the risk that two faulty servers break a group, and no figure here outweighs that.
