# 0335. N335: a source that stood in passed on no starts

**How it showed,** by counting. A joining member learns the last start of a silent peer because f+1 correct ones among the m servers that it hears know of it
([0330](0330-starts-that-were-cut-short.md)). A source that [stands in](0153-a-move-that-stopped-a-group.md) is one of those m, but said nothing of starts. So each such move beside a liar could leave
one member fewer that would recognise that peer's stale disk. The whole way to a wrong answer was not played.

**Fix.** The source passes on the starts that it knew when it was replaced, except those of servers that have been replaced since.

**Test.** `a_source_that_stands_in_passes_on_the_starts_that_it_knows` fails without the fix.

**Cost.** 20 bytes for each member in the source's answer to a notice. No format has changed.
