# 0177. T6: beside a liar, import refused an empty volume

**How it showed.** Beside one `overlist` liar, `volume import` said that a new volume "holds data".

**Cause.** A listed block *may* hold data, and one server can list any block. The import took the block status for the truth.

**Fix.** It reads what may hold data, and refuses only if that is not zeros.

**Test.** `lab/reproducers/import_beside_a_liar.sh` fails without the fix and passes with it.

**Cost.** A volume into which only zeros were written now counts as empty, and is read through first.
