# Every interface, at two codes

**The problem.** The interfaces had one run of an early 0.2, at 4+2, and differences, clones, `qemu-img` and CSI had none.
`lab/interfaces/measure` now times all but CSI. The builds took three turns on 16 cores of a VM that ran nothing else, with empty disks and an image of 1,500 MiB, a size that nothing was tuned to. Every copy was compared with its source.
The host withheld 24 CPU-seconds in the last turn of 80626d63, and under 3 in the others. Cells are ms, unless they are rates.

| | df0ac033, 4+2 | 80626d63, 4+2 | df0ac033, 16+4 | 80626d63, 16+4 |
|---|--:|--:|--:|--:|
| import of 3 MiB | 153; 92; 102 | 101; 107; 100 | 107; 132; 96 | 130; 131; 156 |
| export of 3 MiB | 154; 105; 80 | 83; 115; 86 | 88; 109; 85 | 97; 116; 96 |
| import | 2,993; 2,940; 2,923 | 1,690; 1,872; 2,138 | 4,495; 4,741; 4,751 | 2,898; 3,189; 2,922 |
| export | 4,434; 2,985; 2,690 | 1,471; 1,120; 1,312 | 2,784; 2,822; 2,697 | 1,211; 1,175; 1,344 |
| attach and write | 72; 95; 70 | 81; 82; 104 | 124; 162; 119 | 150; 104; 148 |
| snapshot | 67; 49; 49 | 75; 71; 70 | 68; 52; 49 | 52; 67; 52 |
| clone | 69; 64; 62 | 61; 68; 84 | 83; 95; 104 | 99; 79; 77 |
| export of a clone | 2,507; 2,728; 2,702 | 1,704; 1,475; 1,575 | 2,768; 2,919; 2,625 | 1,674; 1,572; 1,759 |
| flatten | 5,980; 6,173; 6,281 | 6,582; 7,415; 7,590 | 7,816; 8,826; 7,014 | 9,143; 7,520; 8,019 |
| `qemu-img convert`, in | 9,050; 7,981; 8,966 | 8,145; 10,364; 10,163 | 9,669; 9,541; 9,707 | 11,213; 9,765; 9,865 |
| … out | 2,157; 2,091; 2,140 | 934; 1,137; 1,064 | 2,700; 2,459; 2,464 | 1,272; 1,188; 1,138 |
| `qemu-img bench`: 10,000 reads of 12 KiB | 595; 663; 787 | 616; 716; 750 | 777; 753; 777 | 763; 743; 743 |
| … writes | 1,598; 1,321; 1,360 | 1,302; 1,642; 1,681 | 1,705; 1,421; 1,623 | 1,809; 1,805; 1,977 |
| `export-diff`, full | 4,476; 2,631; 2,665 | 1,482; 1,764; 2,227 | 2,683; 2,279; 2,718 | 1,847; 1,495; 1,711 |
| … of 35 MiB | 258; 199; 197 | 211; 259; 243 | 241; 235; 217 | 284; 224; 246 |
| `import-diff`, full | 5,101; 3,560; 4,088 | 2,403; 2,470; 2,582 | 4,741; 4,439; 4,832 | 3,546; 3,351; 3,450 |
| … of 35 MiB changed | 288; 279; 323 | 257; 274; 278 | 312; 294; 312 | 359; 336; 515 |
| the library: open and write | 49; 52; 74 | 75; 51; 68 | 69; 57; 75 | 85; 85; 76 |
| … 1 MiB writes a second, depth 16 | 475; 478; 520 | 738; 461; 448 | 304; 321; 326 | 428; 440; 414 |
| … reads | 779; 687; 703 | 2,128; 1,830; 1,740 | 596; 649; 623 | 1,725; 1,786; 1,279 |
| … 4 KiB writes a second, depth 1 | 1,696; 1,568; 1,806 | 1,649; 1,721; 1,485 | 1,252; 950; 1,402 | 759; 1,119; 855 |
| … reads at depth 1 | 4,267; 4,116; 4,000 | 4,260; 3,565; 2,246 | 3,777; 3,370; 3,716 | 2,991; 3,600; 4,090 |
| … writes at depth 128 | 23,441; 21,070; 20,345 | 30,476; 26,458; 15,637 | 24,830; 23,169; 30,667 | 19,997; 17,364; 27,894 |
| … reads at depth 128 | 51,899; 40,270; 42,048 | 60,032; 57,729; 20,882 | 36,777; 35,415; 36,782 | 50,721; 54,682; 51,081 |
| pgbench: loading | 6,503; 7,710; 7,357 | 6,816; 7,676; 8,986 | 7,669; 8,049; 6,732 | 7,195; 8,436; 6,828 |
| … transactions a second, 1 client | 582; 439; 500 | 521; 535; 381 | 352; 402; 469 | 395; 381; 394 |
| … 16 clients | 2,805; 2,616; 2,636 | 2,560; 2,744; 2,375 | 2,418; 2,196; 2,623 | 2,460; 2,324; 2,590 |
| `export --live` | | 1,230; 1,193; 1,188 | | 1,248; 1,135; 1,116 |
| a full back-up | | 2,492; 1,788; 1,947 | | 1,914; 1,816; 1,819 |
| a restore | | 4,007; 2,108; 1,972 | | 2,715; 2,661; 2,558 |
| a back-up of 35 MiB of changes | | 319; 364; 348 | | 412; 380; 396 |

**The worst gap is `qemu-img convert` into a volume,** which takes five times as long as an import. It waits for each write before it sends the next, unless it has `-W`.
On 8 cores of a busy machine, 600 MiB took 2.7, 2.7 and 2.9 s without that option, 1.2, 1.0 and 1.2 s with it, and 1.0 s three times as an import.
Flattening is next, at four times an import, and a fifth slower than in 0.2. It was not profiled. At 16+4 the library's lone write is slower than in 0.2, too.

**A back-up has 0.61 of an export's rate, and the target is 0.8.** SeaweedFS had 16 cores of its own here, but the same disk. So [shared cores](3883-where-a-back-ups-cpu-goes.md) are not the whole cause.

CSI was timed with the calls of its tests' rig, in the dev profile, on 8 cores of the busy machine, with ext4 on 3,000 MiB and no Kubernetes.

| ms | |
|---|--:|
| creating a volume | 49; 11; 11 |
| attaching, formatting and mounting it | 190; 174; 155 |
| a snapshot | 26; 26; 27 |
| cloning that, and mounting the clone | 285; 224; 212 |
| moving the volume to another host | 236; 191; 213 |

No Linux guest was timed. These machines emulate it, so the guest would be the bottleneck.
