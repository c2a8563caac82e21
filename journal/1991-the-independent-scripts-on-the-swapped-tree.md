# 1991: The independent scripts on the swapped tree

Eleven independent tests, by models, had found about 80 bugs in the second engine at 04c87562. The swap and all that followed it (entries 1700 to 1970) had been made meanwhile, and those tests had not seen it.
That work had not passed CI, and its commits were lost. Its tree was kept, and is the one commit 93099ae8. So the commits that those entries name are not in this history.

We played 94 of the scripts on 93099ae8, once each, on a busy machine: 67 showed their bug, 20 held, and 7 did not get past their set-up.

- Of those 7, one used a flag that is now refused, and holds with a valid one. Two lacked a program, and then showed their bugs. Four spoke an older protocol or needed a patched build, and their bugs are still there (2200, 2201, 2202, 2204).
- Of the 20, these held only by chance or missed their path: the long drain (2060), both late heartbeats (2000, 2003), the export beside two dead servers (2309) and the full dev cluster (2319).
  **The wrong guess** was that one run in which a script holds shows a fix.
- The others held in every later run too, which were 3 to 15 of each. They are in `lab/reproducers/finds/fixed.txt`. No entry of their own was written, and we did not trace which change cured each.

## How CI plays the open bugs

| option | why not |
|---|---|
| Every script must show its bug | Several rest on a race. Beside load, the full XFS showed in 12 of 14 runs, the server that sheds shards in 12 of 14, and the full dev cluster in 6 of 14. CI would fail by chance. |
| Repeat a script until it shows | That hides a set-up which fails now and then, and takes minutes. |
| Play only those that always show | The rest would decay. |

So a case has one of two forms. With `=>` it must show its bug. With `=>?` it may also hold, and is then counted as "did not show". Neither accepts another failure.
The second form is given to each script that has ever held, or whose trigger depends on timing or load. Its price is that CI does not notice when such a bug is fixed.

The scripts of fixed bugs that have a quicker test are not played by CI, since most wait for a minute.
