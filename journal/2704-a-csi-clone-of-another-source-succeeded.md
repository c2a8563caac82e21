# 2704: A CSI clone of another source succeeded

**Found by** an independent test of recent changes to the CSI driver, by a model, on real processes.

**How it showed.** Once a clone's source was deleted, a call with the clone's name and another source succeeded. The volume had the first source's data.

**Cause.** An attempt at [2530](2530-a-repeated-csi-clone-gets-already-exists.md) passed over the manager's refusal, which was the only true comparison. It was never released.

**Fix.** The attempt is undone.

**Cost.** 2530 stays open.

**Test.** `lab/reproducers/finds/api/a_csi_clone_of_another_source_succeeds_with_the_wrong_data.py`.
