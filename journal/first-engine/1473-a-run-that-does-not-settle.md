# 1473. N1473: a run at 8+2 does not settle

**Open, and its cause was not found.** No answer was wrong before the simulator ended the run.

**How it showed.** In seed 2823401204 at 8+2, messages or timers went on until the run had used up its events. It has more than f faults at once, and a move beside them leaves too few members to catch up from.

**What was tried.** It also fails with the rules of N1120 and N1130 taken out, and with half the budget for placeholders (N1470). Its trace was not read, and no cure was tried.

**Test.** `the_run_ends_beside_a_move_with_too_many_faults_in_seed_2823401204` is expected to fail.
