# 4503: A token outlives its maker, and is not listed

**This bug is open.** No fix was tried.

**Found by** an independent test of the upgrade to 0.4.0, by a model. A token of 0.3.0 was traced to its maker, as [4163](4163-a-token-outlived-the-key-that-it-came-from.md) says. The maker then expired and was swept, or was revoked while a manager of 0.3.0 led again. The token stayed valid, and neither `status` nor the list showed it as untraced, though API.md said that they would.

**The cause** (only read, and not proved). `untraced_tokens` lists only a token that rests on no admin's key. A token that has once been traced rests on one, whatever becomes of its maker.

**The proposed fix.** There is none yet.

**The test.** `a_token_outlives_its_maker_unlisted.py`, in `lab/reproducers/finds/open/`.
