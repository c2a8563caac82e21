# 2212: A false label hides a liar

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** `status` never names a server that serves only false data, though reads stay right. That takes one lying server that also falsifies the label of its proofs.

**Cause.** A false label counts as a rival piece, which a lying writer may have given to a correct server. So it is neither reported nor counted.

**Open.** An untried fix is to count it as a refusal, like a missing part.

**Test.** `a_member_that_serves_false_leaves_under_a_false_label_is_named`, expected to fail. It passes with a true label.
