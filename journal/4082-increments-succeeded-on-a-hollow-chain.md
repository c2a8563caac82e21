# 4082: Increments succeeded on a hollow chain

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** The bucket lost one piece of a full back-up. Three increments succeeded on it, and their pruning deleted the only sound chain.

**The cause.** The choice of a base and the pruning looked only at manifests.

**The fix.** A reading of a series counts each back-up's listed pieces and bytes. A chain that lacks any is no base, counts for nothing, is `broken` in the list, and makes the service begin anew at its start. That also ends the chains that 0.3.0 has hollowed.

**The cost.** One listing of a series' pieces for each reading. Damage that keeps a piece's length still needs `verify`.

**The test.** `a_chain_that_lacks_a_piece_is_not_built_on_and_pushes_out_none`.
