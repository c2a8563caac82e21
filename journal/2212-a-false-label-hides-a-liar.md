# 2212: A false label hides a liar

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** `status` never named a server that served only false data, if it also falsified the label of its proofs. Reads stayed right.

**Cause.** A false label counted as a rival piece, which a lying writer may have given to a correct server. So it was neither reported nor counted.

**Fix.** It counts as a refusal. The server is avoided, and is accused without certainty, as one that lacks the part is.

**Test.** `a_member_that_serves_false_leaves_under_a_false_label_is_named`.
